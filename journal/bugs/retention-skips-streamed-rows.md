# Events expired in shared chunks, and an incremental reader skipped them

**Found by** a model tester of the lake.

**Symptom.** A small stream with a retention below `compaction.max-age` had an empty table. Spark's streaming read returned 28 of 63 events, and no error.

**Cause.** Only compaction brings shared slices to the table, and it ignored the retention. Dropping a shared slice was not logged, so the history continued.

**Fix.** Shared slices are due for compaction when the oldest is in the older half of the retained time, or when they fill half of a size limit. The retained time starts at the stream's start, so this also follows
size limits and periodic truncation. If a shared slice is dropped all the same, as by a truncation to now, the change log gets `SHARED_SLICES_DROPPED`, and the next version is an `overwrite`, at which readers fail.
That entry is a `SELECTION_CHANGED` with a key, which format version 4 reads as before.

**Rejected.** Compacting before every drop would make retention wait for a rate-limited task, and write truncated events to the bucket again.

**Tests.** `SharedSliceExpiryTest`, and `ClusterSourceTest` for the table's side.

**Cost.** A small stream with a short retention is compacted twice in each retention period. A truncation causes a few earlier compactions, at doubling intervals.
