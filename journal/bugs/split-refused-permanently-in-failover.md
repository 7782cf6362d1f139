# A small split was refused as invalid while a node was down

**Found by** a model tester of the core. The fix of [wide-split-exhausts-heap](wide-split-exhausts-heap.md) caused it.

**Symptom.** The writer state was near its limit, and one node was killed. A split at three boundaries failed with the non-retryable `INVALID_ARGUMENT`, and succeeded once the node was back.

**Cause.** `SplitAdmission` compared the copies with the memory that was free at that moment.

**Fix.** The refusal is `THROTTLED` unless the copies alone exceed a node's limit.

**Test.** `GrowthLimitsTest.refusesASplitPermanentlyOnlyIfItsCopiesAloneExceedTheLimit`.

**Cost.** `SplitEstimate` has one more component. A split that stays too large for the free memory is repeated until its timeout.
