# One invalid record failed valid batches with `InvalidProducerEpochException`

**Found by** a model tester of the Kafka listener.

**Symptom.** A Java producer lost up to 1,674 records of valid batches behind 20 invalid records.

**Cause.** `PartitionWriter` answered only the first batch behind a gap, and retried the others. The first batch of the next epoch fenced them, even when it was refused itself.

**Fix.** `PartitionAppender` selects a session only when it stores a batch. That alone leaves the race with a stored batch of the new epoch. So `PartitionWriter` also answers at once each batch
whose gap no queued batch of its session can fill, and gives a retryable error to the queued batches of an earlier epoch.

**Test.** `IdempotentProduceTest.asksForARetryOfTheBatchesBehindAGapWhenTheNextEpochArrives` and `refusedBatchDoesNotFenceTheEarlierEpoch`.

**Cost.** None.
