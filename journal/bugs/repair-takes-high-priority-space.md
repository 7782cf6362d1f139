# During an object store outage, repair takes the space of high-priority appends

**Open.** **Found by** a model tester of the core, who saw it once. A simulation of the journal has the same effect, but the tester's run was not repeated.

**Symptom.** During an object store outage, a node was down for 30 s. After its return, high-priority appends stalled until tiering resumed.

**Cause.** `Repairer` copies the extents of a node that is down to other nodes, which admit [repairs down to 7%](replacement-not-repaired-in-outage.md) of free space.
High-priority appends are refused below 10%. The node's return frees nothing, since a replica reclaims a file only once its entries are truncated.
With three nodes and three replicas there is no other target, and the simulation keeps the space.

**Fix.** None was attempted. Stopping or delaying the repair would leave acknowledged events with two copies for the sake of new appends. A safe fix verifies the returned node's
copy, and then discards the additional one. That needs a replica to free entries that are not truncated, in files that it shares with other logs.

**Tests.** `ReplicationTest.highPriorityAppendsRegainTheirSpaceWhenAReplacedReplicaReturns` is expected to fail. `repairOfAReturnedReplicaLeavesTheSpaceOfHighPriorityAppends` covers three nodes.
