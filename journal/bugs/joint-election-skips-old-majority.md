# A leader that was elected during `change-voters` ignored the old voters

**Found by** a model developer, who killed the leader during a change on real processes. Adding the removed voter again then timed out.

**Cause.** The first entry of a Ratis 3.3 leader is the new half of its configuration, even if the joint one has not committed.

- It commits without the old voters. If a majority of those lacks the joint entry, it can elect a second leader. This follows from the source, and was not reproduced.
- It never stops the removed voter's appender, and fails an assertion when that voter is added again.

**Fix.** `VoterManager` changes one voter at a time, so every old majority intersects every new one. Their [order](replacement-of-dead-voter-loses-quorum.md) keeps a running majority.
 `RaftTransport` stops leftover appenders before a change.
Hiding acknowledgements until the old majority has the entry would not do: any voter that holds it can be elected by the new voters alone.

**Tests.** `MembershipChangeTest.changesOneVoterAtATimeAndRemovesThoseThatAreDownFirst`, and the last step of `RatisJointElectionTest.otherVotersElectALeader`.

**Cost.** Two commits and a retry for each voter. An interrupted command can leave an intermediate set, and running it again completes the change.
