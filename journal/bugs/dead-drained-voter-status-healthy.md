# Status was healthy while a drained voter was down

**Found by** a model tester of the operator's tools.

**Symptom.** A voter was drained and then crashed. Status and `tierstream_healthy` reported a healthy cluster, and the next failure stopped the controller.

**Cause.** `StatusBuilder` exempted every drained or lost member from `node_down`, although neither state removes a voter.

**Fix.** Only members that are not voters are exempt.

**Test.** `ProblemReportTest.reportsAStoppedDrainedOrLostNodeOnlyIfItIsAVoter`.

**Cost.** After a voter is declared lost, the cluster is not healthy until the node returns or `cluster change-voters` removes it.
