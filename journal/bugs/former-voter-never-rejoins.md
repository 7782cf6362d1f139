# A former voter never rejoined once all the voters that it knew had left

**Found by** a model tester of the operator's tools, without any fault.

**Symptom.** The voters moved from the stores 1 to 3 to the nodes 4 to 6, and later to 7 to 9. After a restart, the stores stayed down, and waited for the voters 4 to 6.

**Cause.** A node with the controller role joins only once other voters have told it whether it is one. `VoterRecovery` asked those in its settings and in its log,
which stops at its removal. The saved voters have no Raft addresses.

**Fix.** The leader answers the heartbeat of a waiting node of its cluster with its own Raft address, which the node then asks too. The rule for sufficient answers is unchanged.

**Rejected.** Letting the node join as soon as a view omits it from the voters. That view can be stale, and the node could never be added again.

**Tests.** `RatisReconfigurationTest.formerVoterRecoversFromAnAddedSourceAfterAllVotersThatItKnowsHaveLeft` and `MembershipTest.leaderSendsItsRaftAddressToANodeWhoseVoterWaits`.

**Cost.** One new message, `LeaderRaftAddress`.
