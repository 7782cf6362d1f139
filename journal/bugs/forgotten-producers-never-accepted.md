# Many producers stalled after their topic was recreated

**Found by** a model tester of other testers' reports.

**Symptom.** 50 producers of 500 partitions made no progress for 120 s, and most records timed out.

**Cause.** An unknown producer resumes at its third attempt. `SequenceGaps` counted attempts in an LRU map of 1,024 entries, and clients retry in a cycle, so each entry was evicted before its retry.

**Fix.** The counts take up to 1/64 of the heap. When that is full, existing counts stay and new producers wait, and a stored batch frees its count at once. A larger map alone would only
have moved the threshold. A failed batch restarts the counts of its own topic only; it restarted those of every topic with that partition index.

**Test.** `IdempotentProduceTest.resumesMoreUnknownProducersThanItCanCountAtOnce`.

**Cost.** Up to 1/64 of the heap.
