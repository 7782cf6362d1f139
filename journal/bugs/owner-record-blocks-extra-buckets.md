# The upgrade's `owner/0` step blocked a cluster with extra buckets

**Found by** a model tester of the operator's tools.

**Symptom.** A cluster of an earlier release had never reached its buckets. The operator stored `owner/0`, as the manual says. Nothing was tiered, and status blamed `object-store.extra-buckets`.

**Cause.** `BucketLayout` creates its markers only in unused buckets, and counted that record as use.

**Fix.** It ignores `owner/0` in the first bucket.

**Test.** `BucketSetTest.usesBucketsOfWhichTheFirstHasOnlyTheOwnerRecordOfAnUpgrade` and `refusesAnExtraBucketWithAnOwnerRecord`. **Cost.** None.
