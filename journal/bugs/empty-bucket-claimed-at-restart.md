# A restarted node claimed an empty bucket, and the cluster tiered into it

**Found by** a model tester of the operator's tools.

**Symptom.** The object store came back without its volume, and one node restarted. The cluster resumed, and 1,000 events were missing once the real bucket returned.

**Cause.** Only a field in memory kept `BucketGuard` from claiming an unused bucket again.

**Fix.** Only container 0 claims, and only while its log says that the claim is pending (`BucketClaimer`). That is the first record of a new log, so the
log of an earlier release counts as having claimed. A mark in the data directory was rejected, because a new or replaced node has none.
Refusing uploads when a container finds no manifest was rejected too: it protects only containers that have tiered, and stops a cluster whose manifests alone were deleted.

The same loss needed no restart. Uploads relied on an owner reading of up to 5 s before, or from before an outage, so a retried upload could reach the
empty bucket and leave the journal. Nothing at all checked an extra bucket. An upload counts only if the owner record, or the extra bucket's marker,
is there afterwards. `ManifestVerifier` repeats an empty listing after its owner check, since the bucket may have been empty only during the listing.

**Tests.** `BucketSafetyTest.restartedClusterDoesNotClaimAnEmptyBucket` and `uploadToABucketThatHasJustBeenEmptiedDoesNotCount`,
`BucketSetTest.failsAnUploadToAnExtraBucketThatHasLostItsObjects`.

**Cost.** One small GET after each upload, which also lengthens it by one round trip. Format 3 has the record `BucketClaimChanged` and a flag in checkpoints.
A cluster of an earlier release that never reached its bucket needs its owner record written by hand (docs/history.md).
