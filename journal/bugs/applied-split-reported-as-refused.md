# A split could take effect, and be reported as invalid

**Found by** a model developer, by reading.

**Symptom.** In a simulated cluster, a delayed attempt of a split near a size limit got `INVALID_ARGUMENT` after another attempt had been applied.
A client accepts the first final answer to any of its attempts.

**Cause.** The leader waits for the containers' estimates between planning and admitting a split. The layout and the nodes' writer entries then
already included the split, which counted twice.

**Fix.** The refusal of a split whose parent has been replaced is retryable. The repeat finds the request's record.

**Test.** `GrowthLimitsTest.refusesADelayedAttemptOfAnAppliedSplitOnlyRetryably`. **Cost.** None.
