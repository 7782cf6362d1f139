# A failed replacement of a stopped voter left two voters

**Found by** a model tester of the fix of [replacement-of-dead-voter-loses-quorum](replacement-of-dead-voter-loses-quorum.md), which caused it.

**Symptom.** Voter 1 was stopped, and a firewall closed the Raft port of node 4. `change-voters --add 4 --remove 1` timed out, but had removed voter 1. After its return, the stop of one node left no controller.

**Cause.** `VoterManager` removed a voter that was down before anything showed that the new one could join.

**Fix.** That step waits until each added node has answered the leader at its Raft port.

**Test.** `MembershipChangeTest.keepsADeadVoterUntilItsReplacementAnswersAtItsRaftPort` and `RatisReconfigurationTest.probeFindsOnlyTheNodeThatAnswersAtAnAddress`.

**Cost.** One more retry of the request. A node that fails after its answer still leaves two voters, until the command is repeated; the other order would leave two running of four.
