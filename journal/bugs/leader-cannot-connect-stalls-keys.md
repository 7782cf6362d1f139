# A split hung while the controller's leader could not connect to one node

**Found by** a model tester of the core.

**Symptom.** A firewall dropped only the leader's connections to one node. After an automatic split, new writers and bounded reads waited until the link healed.

**Cause.** The node sent heartbeats and the other voters reached it, so it kept its containers and got successors. The leader had only the direct route for their creation,
and for every other request to a container.

**Fix.** After 1.5 s without an answer, `ReachabilityProber` also probes the node through other nodes in turn. The controller's requests to containers follow the route that delivered
an answer, until a direct probe succeeds. Probation on the leader's report alone would let its own bad link empty healthy nodes.

**Test.** `ControllerLinkTest`.

**Cost.** One more probe a second for each such link of a voter.

**Limit.** `cluster status` does not name the link. That breaks no promise, since status must name only what impairs appends, tiering or reads, and the test shows that they complete.
It also shows that `under_replicated` appears if the link costs the leader's containers a replica. The leader reaches a majority of the voters, so either one of them can forward
its requests, or most voters report the node and status has `node_unreachable`.
