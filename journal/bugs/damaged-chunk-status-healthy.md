# Status listed no problem while reads failed on a missing chunk

**Found by** a model tester.

**Symptom.** A chunk was removed from the bucket. Reads failed, correctly, but `cluster status` listed no problem. The same held for a corrupt chunk.

**Cause.** `HistoryService` only passed the failure to the client. It has no index, so it cannot distinguish damage from the fetch of a chunk
that compaction or retention has deleted.

**Fix.** After such a failure, `DamagedChunkMonitor` sends `CheckSlice` to the chunk's container. `SliceChecker` finds the slice in the index, reads it
with the stored checksum, and after a failure confirms that it is still indexed and unexpired. The monitor raises `chunk_damaged`, and repeats the
request every 5 s until the slice is intact or no longer needed.

**Limits.** A node tracks one slice of each of at most 16 chunks, in memory, and status names the first. A chunk beyond those, or after a restart of
the node, is reported when a read next fails on it. A damaged chunk that only compaction meets is not reported.

**Test.** `DamagedChunkTest`.

**Cost.** One problem code, and one request type between nodes. Each check reads one slice and its index pages; the first check of a shared chunk searches all streams of the container.
