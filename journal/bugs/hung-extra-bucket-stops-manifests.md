# A hung extra bucket stopped the periodic manifests

**Found by** a model tester of the operator's tools.

**Symptom.** While an extra bucket hung, a restore lost events that had been tiered into the healthy first bucket up to 25 intervals earlier.

**Cause.** One task wrote the manifest and then awaited the due deletions. A deletion in the hung bucket made eight attempts of 30 s before the next manifest.

**Fix.** `GarbageCollector` starts the deletions without awaiting them, one at a time in each bucket. As before, they start only after a manifest
has been stored and verified, and only for objects that a stored manifest has released for the deletion delay.

**Tests.** `HungExtraBucketTest.aHungDeletionDelaysNoManifest` and `aHungDeletionIsNotRepeatedAndDelaysNoneInAnotherBucket`.

**Cost.** A round of deletions logs a record for each bucket, instead of one for all.
