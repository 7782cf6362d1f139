# A new cluster that had seen a foreign bucket never claimed its own

**Found by** a model tester of the fix of [empty-bucket-claimed-at-restart](empty-bucket-claimed-at-restart.md), which caused it.

**Symptom.** A cluster started with `restore.cluster-id`, and then on an empty bucket without it, never tiered.

**Cause.** `BucketGuard.claimBucket` took any cluster's owner record for a success, so the log recorded the claim as done.

**Fix.** The record must have this cluster's id.

**Test.** `BucketSafetyTest.clusterThatHasSeenOnlyAForeignBucketClaimsAnEmptyOne`. **Cost.** None.
