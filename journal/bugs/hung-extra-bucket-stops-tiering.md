# A hung extra bucket stopped all tiering, and then all appends

**Found by** a model tester of the operator's tools.

**Symptom.** While an extra bucket hung, a busy stream of 4,500 partitions stopped being tiered into the healthy one. The journals filled, and appends were throttled.

**Cause.** `Compactor` held the index's lock while it read its sources from the hung bucket. The index flush waited for that lock, and uploads
wait for the flush once too many entries are unindexed.

**Fix.** A compaction holds the lock only to select its sources and to commit, and commits only if all sources are still live. The orphan collector
skips every key of its upload meanwhile. No holder of the lock now makes a request to an extra bucket.

**Tests.** `HungExtraBucketTest.aHungCompactionDelaysNoIndexFlush`, `aHungCompactionDelaysNoRetentionAndDoesNotRestoreExpiredSlices` and
`aCompactedChunkWithAnAlternativeKeyAndALateReplyIsNoOrphan`.

**Cost.** A compaction searches the index once more, and its buffers can be on the heap during a flush.

**Later fixes.** [Retention discarded every compaction](retention-discards-every-compaction.md) after this change, and
[a hung compaction still blocked other flushes](hung-extra-bucket-blocks-other-flush.md).
