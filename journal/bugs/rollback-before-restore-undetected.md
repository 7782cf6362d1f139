# A cluster that was rolled back to before its restore looked healthy and never tiered

**Found by** a model tester of the operator's tools.

**Symptom.** Status was healthy, all streams were missing, and a flush timed out.

**Cause.** The owner check refuses a container whose epoch predates the restore. It preceded the comparison of the manifests with the log, and was retried silently.

**Fix.** `ManifestVerifier` checks the owner for the latest epoch among the manifests. If the bucket is this cluster's, those manifests are compared, and give `bucket_diverged`.
A container that is only replaced by the restore cannot confirm its ownership, and reports nothing.

**Test.** `BucketSafetyTest.rollbackToBeforeARestoreIsDetected`.

**Cost.** None.
