# Compaction uploaded to a slow bucket, so `stream flush` hung

**Found by** a model tester of tiering.

**Symptom.** With uploads to one of two buckets hanging, a flush failed after 90 s, although all events were tiered.

**Cause.** `Compactor` kept the first key of its chunk for eight attempts, and held the index's lock meanwhile. A merge did the same.

**Fix.** `BucketClient.writeChunk` chooses the key again every 500 ms, as a window's upload does. A merge cannot leave its sources' bucket, so it copies without the
lock, and commits only if its sources are still live. The orphan collector skips its key meanwhile. Reporting copies to `SlowBucketDetector` was rejected,
because a large copy takes far longer than an upload on a healthy bucket too.

**Tests.** `ChunkChangeLogTest.aCompactionLeavesABucketWhoseUploadsHang` and `aHangingMergeDelaysNoRetentionAndDoesNotReviveExpiredChunks`.

**Cost.** A merge searches the index for its sources twice, and can run beside a compaction.
