# A slow bucket hid a rollback of all directories

**Found by** a model tester of the recovery fixes, as a lead. The last release has it too.

**Symptom.** All directories were rolled back, and every request to the bucket took 3 s. A read returned 10 of 30 events, and an append was acknowledged, before status gave `bucket_diverged`.

**Cause.** The timeout of 10 s covered a whole comparison, which is several requests in turn. If it expired on all owners, the cluster served as in an outage.

**Fix.** `ContainerFence` restarts the timer at each answered request with which an attempt gets further than all earlier ones.

**That was not enough**, as a model tester of the fixes for lost data showed on real processes. The first test delayed neither uploads nor "not found". `BucketGuard` had its own fixed 10 s for its first
reading of the owner records, and a container counted such a reading as one request. Now each answered read counts for the container, whose comparison omits the probe of conditional writes, which [follows it](read-only-nodes-block-tiering.md).
Until all containers have compared, the guard reports an outage only if no read was ever answered. Restarting its timer at each read was tried first, and failed, since the probe is three requests.

**Rejected.** Restarting it at every answer. A comparison that repeats its first request and always fails at a later one would never time out.

**Tests.** `RollbackEvidenceTest.oldCopiesListNoStreamsIfTheBucketIsSlow`, `oldCopiesListNoStreamsIfReadingTheOwnerRecordsExceedsTheTimeout` and `restartedClusterServesIfOnlyListingsAreAnswered`.

**Cost.** After a start of all stores on a slow bucket, the cluster serves only after the comparison, instead of after 10 s.

**Limit.** One request that takes over 10 s is still an outage, as the [proof](../stale-controller-log.md#all-directories-are-old) shows for any finite wait.
