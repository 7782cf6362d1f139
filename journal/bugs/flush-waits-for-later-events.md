# A flush never ended while shared slices arrived faster than they were compacted

**Found by** the fixer of [repeated-flushes-never-end](repeated-flushes-never-end.md), in the code. It was not reproduced with real processes.

**Symptom.** Every attempt of the flush timed out, also after all events from before its start had been compacted.

**Cause.** A compaction request times out after 30 s, and its repeat includes the slices that were tiered by then.

**Fix.** The table writer records the tiered offsets at the start of a flush, and polls the cut every 2 s during the compaction. It continues once the
cut has reached them, and repeats a failed request as long as the cut advances. That wait occupies no request thread.

**Test.** `TableWriterTest.aFlushEndsThoughSharedSlicesArriveFasterThanTheyAreCompacted`.

**Cost.** Each flush resolves one more cut. No format changed.

**Limit.** A flush that waits for an earlier one of its stream takes its offsets when that ends. After a failover of the table writer it takes them again.
