# A slow bucket hides a rollback of all directories

**Found by** a model tester of the recovery fixes, as a lead. It is open, and the last release has it too.

**Symptom.** All directories were rolled back, and every request to the bucket took 3 s. A read returned 10 of 30 events, and an append was acknowledged, before status gave `bucket_diverged`.

**Cause.** The timeout of 10 s covers a whole comparison, which is several requests in turn. If it expires on all owners, the cluster serves as in an outage.

**Not built.** Restarting the timer at each answered request. A comparison that repeats its first request and always fails at a later one would then never time out, so only progress beyond the earlier attempts may count.

**Test.** `RollbackEvidenceTest.oldCopiesListNoStreamsIfTheBucketIsSlow` is expected to fail.
