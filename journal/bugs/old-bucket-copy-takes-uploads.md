# A cluster tiered into an old copy of its bucket

**Found by** a model tester of the operator's tools.

**Symptom.** The object store served an old copy for a while. The cluster reported `bucket_incomplete`, but uploaded chunks there and dropped them from the journal.
When the real bucket returned, 1,000 acknowledged events were gone.

**Cause.** An upload was confirmed only by the owner record, which a copy has. `Catalog` let uploads start without the index root on purpose, so that one lost object would not fill the journal.

**Fix.** `OldCopyDetector`. An upload or index update counts only if the bucket afterwards has the owner's last chunk or manifest. A running owner writes a manifest in each
`catalog.interval`, even if idle. A new owner knows no manifest, so it requires the index root, and the last chunk or a manifest with that chunk's window. Once a check
has failed, nothing is uploaded until it passes.

A model tester of the first version found two faults. It checked only the manifest, so a copy of 3 s passed (`recent-copy-takes-uploads`). And it made uploads to extra buckets wait for the first
(`first-bucket-stops-tiering`, shown by `SlowBucketTest.tiersToTheOtherBucketWhileTheFirstFails`).

A container that has stored nothing since the copy, neither a chunk nor a manifest of its present owner, has no evidence, and uploads there. The real bucket then lacks its last object, so status reports that, and the
manual has the operator add the copy's new objects. Extra buckets needed [another fix](old-copy-of-extra-bucket.md).

**Test.** `BucketSafetyTest.uploadToAnOldCopyOfTheBucketDoesNotCount`, for running and restarted clusters, with and without an index root, and `uploadToACopyThatLacksOnlyTheLastChunkDoesNotCount`.
`TieringTest.historyServiceReadsASliceOnceUntilItIsEvicted` counts only the GETs of its reads.

**Cost.** One GET of one byte after each chunk upload, and one more for each manifest and index update. A lost index root, or a lost chunk that no manifest has yet, stops its container's tiering, so the journal fills
until the object is back. So do deleted manifests. A [later change](idle-container-uses-old-bucket-copy.md) makes new owners require the last manifest too.
