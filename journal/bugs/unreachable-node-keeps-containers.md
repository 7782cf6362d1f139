# A node that accepted no connections received containers

**Found by** a model tester of history. A firewall dropped connections to one node. After 15 s of probation it received containers again, whose appends never completed.

**Cause.** Heartbeats, recovery and commits use connections that the node opens, so it had no symptom.

**Fix.** `ReachabilityProber` on each voter opens a connection to each live node once a second. If most other voters get no answer for 2.5 s,
status reports `node_unreachable`, and the store stays on probation. If most nodes seem unreachable, none goes on probation for it.

**Test.** `GreyFailureTest.nodeThatAcceptsNoConnectionsGetsNoContainers`.
**Cost.** One connection and one view per voter, node and second; a heartbeat field and a problem code.
