# Retention discarded every compaction of a stream

**Found by** a model tester of the extra buckets.

**Symptom.** `stream flush` of a small stream at its size limit timed out if a compaction took longer than `catalog.interval`. Each attempt left an orphan.

**Cause.** Since [an earlier fix](hung-extra-bucket-stops-tiering.md), retention ran during a compaction, which committed only if all its sources were still live.
A compaction selects the oldest windows, and those expire next.

**Fix.** After its reads, `Compactor` keeps the sources that are still live. `SliceDropper` skips the stream from then until the commit, and reports
the skipped work as due, so that it runs before the next periodic compaction.

**Tests.** `HungExtraBucketTest.aCompactionCommitsTheSourcesThatDoNotExpireDuringItsReads`, `aCompactionCommitsThoughASourceExpiresDuringItsUpload` and
`retentionResumesAfterTheUploadOfACompaction`.

**Cost.** A compaction searches the index once more. The stream's expired slices stay in the index during the upload, which avoids a hung bucket.
