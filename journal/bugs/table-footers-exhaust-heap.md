# The table writer decoded eight large footers at a time

**Found by** a model fixer, in the rerun of [index-flush-exhausts-heap](index-flush-exhausts-heap.md).

**Symptom.** With 10,000 busy segments in one container and 384 MiB of heap, a node had a full collection of about 1 s every few seconds while it
updated the table. A unit test with 112 MiB ended with `OutOfMemoryError`.

**Cause.** A chunk's footer has a row group for each slice, and takes tens of megabytes when decoded. `TableMemory` did not count it, and eight threads decoded one each.

**Fix.** Footers over 64 KiB wait until they fit in an eighth of the heap, at eight times their stored size. A larger one is decoded alone.

**Test.** `TableMemoryTest.writesATableWhoseFootersExceedTheHeapIfDecodedInParallel`.

**Cost.** With a small heap, the chunks of very wide streams enter their tables one at a time.
