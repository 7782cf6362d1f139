# Tiering a wide stream with declared columns ended all nodes

**Found by** a model tester of limits.

**Symptom.** A stream with 90,000 segments and 128 columns got one event in each segment. All nodes ended with `OutOfMemoryError`, and again after each restart.

**Cause.** Chunks were cut by record bytes, but each slice has 265 footer entries in the heap, and about 16 KB of page headers and footer in the chunk.

**Fix.** `ChunkLimits` allows 131,072 footer entries in a chunk, which are 494 slices with 128 columns and 14,563 without any. That alone would have moved the failure:

- All chunks of a window were in direct memory together. `WindowUpload` now encodes and uploads batches with about 16 MiB of column metadata, and counts that as its memory.
- The parts of such a window count as small chunks, and a compaction read a whole window. It now takes whole chunks, and writes several if the limits require that.
- `ChunkMerger` applies the same limit on slices.

**Rejected.** Serializing each row group at once shrinks the writer's heap, but the table's writer and every query still decode the whole footer.

**Not changed.** The table's writer decodes a footer that is already stored in one piece, one at a time.

**Test.** `WideChunkTest`.

**Cost.** More objects for such windows, and one more round of uploads for each batch. The tester's case flushed in 86 s on four cores.
