# `cluster status` reported a version refusal as no answer

**Found by** a model tester of the operator's tools.

**Symptom.** Against a healthy cluster of the previous release, it printed "no node answered", and `cluster start` kept waiting.

**Cause.** `ClusterProbe` threw only refusals of its credentials, and returned every other failure as an empty result.

**Fix.** It throws `UNSUPPORTED_VERSION` too, which ends both commands.

**Test.** `ClusterProbeTest.throwsTheRefusalOfItsProtocolVersion`. **Cost.** None.
