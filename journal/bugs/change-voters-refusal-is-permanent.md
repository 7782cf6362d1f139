# `change-voters` failed permanently while a node was briefly down

**Found by** a model developer, from a lead, in the simulator.

**Symptom.** A change ended with `INVALID_ARGUMENT`, also between two of its steps, if the added node or a needed voter was paused or restarting.

**Cause.** `VoterManager` used one error code for invalid changes and for absent nodes.

**Fix.** The refusal is `UNAVAILABLE` if the return of members that are not declared lost would end it, so the client continues once they run.

**Tests.** `MembershipChangeTest.additionOfAVoterContinuesOnceItsNodeReturns` and `removalOfAVoterContinuesOnceTheOthersHaveAMajority`.

**Cost.** If the node stays down, the command reports the reason only at its timeout.
