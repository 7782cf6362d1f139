# An addition of a voter that had timed out undid the confirmed removal of that node

**Found by** a model tester of voter changes. Adding node 4 timed out because its Raft port was closed, and removing it was confirmed. The port opened,
and node 4 became a voter.

**Cause.** Ratis lets an added node catch up before it logs the change, so the log still reported the old voters, and the removal had nothing to do.
Ratis abandons a silent node after 1.5 s, but checks that only after a successful append to it, or when the leader is idle.

**Fix.** `RatisConsensus` reports no voters from the moment that a change is queued until it ends, so other changes wait. `RaftTransport` triggers
the check after each failed call to a node that is catching up.

**Failed.** With the first half alone, the addition never ended on a busy leader.

**Test.** `RatisReconfigurationTest.additionOfAFailingNodeHidesTheVotersUntilItEndsAmidProposals`.

**Cost.** A change waits about 1.5 s for an earlier one whose node is silent.
