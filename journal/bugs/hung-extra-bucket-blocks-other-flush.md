# A hung extra bucket blocked the flush of a stream in another bucket

**Found by** a model tester of the extra buckets.

**Symptom.** While one `stream flush` waited for a hung extra bucket, that of a stream with no chunk there did not end either.

**Cause.** All compactions of a container shared one queue.

**Fix.** A compaction moves to a second queue if a source is in a bucket that uploads avoid. That is checked at its selection and during its reads.

**Test.** `HungExtraBucketTest.aHungCompactionDelaysNoFlushOfAStreamInAnotherBucket`. With the fix reverted, both of its cases time out in the flush
of the other stream, and likewise with only the second queue disabled.

**Cost.** A compaction that moves repeats its reads. A container can then have the buffers of two compactions on its heap.

**Limit.** A periodic compaction that waits for a hung bucket still delays the container's later periodic ones.
