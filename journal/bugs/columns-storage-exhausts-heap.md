# `--storage columns` exhausted the heap on arrays of small numbers

**Found by** a model tester of values.

**Symptom.** An append of events with 2,000 one-digit samples each ended two of three nodes with `OutOfMemoryError`.

**Cause.** The shredder buffered up to three integers of 9 to 18 bytes for each array element of two bytes, for a whole slice, on each worker.

**Fix.** After about 4 million buffered integers, the remaining rows of a slice keep their values. A column gives up arrays that its last slice did not fill, so slices
with different fields do not accumulate them. `ChunkLimits` bounds the events times declared columns of a slice, which took 9 uncounted bytes each.

**Rejected.** Storing the whole slice as rows would discard the work that is done, and the saving of the first rows.

**Test.** `ChunkLimitsTest`. Its first data, random digits, were smaller as rows and so showed nothing; it uses a random walk.

**Cost.** Such slices compress less. The bound is a constant for each worker, and is not charged to `memory.budget`.
