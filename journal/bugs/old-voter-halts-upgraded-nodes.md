# One voter with an earlier release halted every upgraded node

**Found by** a model tester of the operator's tools.

**Symptom.** The third voter started with the earlier release after the upgrade. Both upgraded nodes exited within a second, and it kept running.

**Cause.** `NodeAgent` halted at the first `UNSUPPORTED_VERSION` of any voter.

**Fix.** It halts only if a majority of the voters refuses its version, and names them. Earlier releases keep the old rule, so an upgrade must stop all nodes.

**Test.** `MembershipTest.haltsOnlyIfAMajorityOfTheVotersHasAnotherProtocolVersion`. **Cost.** None.
