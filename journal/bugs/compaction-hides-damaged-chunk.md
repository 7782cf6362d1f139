# Status omits a damaged chunk that only a compaction has met

**Open.** It is the remainder of [another bug](damaged-chunk-status-healthy.md).

**Symptom.** A compaction fails on a missing chunk, and status has no `chunk_damaged` until a reader or the periodic audit meets it.

**Cause.** A compaction does not pass its failures to `DamagedChunkMonitor`.

No fix has been built.

**Test.** `CompactionDamageTest.reportsAMissingChunkThatOnlyACompactionReads`, which is expected to fail.
