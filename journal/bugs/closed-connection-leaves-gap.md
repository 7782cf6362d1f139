# A closed Kafka connection left a gap in its producer's records

**Found by** a model tester of the listeners.

**Symptom.** After producers without idempotence were killed under a quota, their keys had gaps: `291 follows 280`.

**Cause.** [An earlier fix](paused-node-reorders-plain-producer.md) drops the batches of a closed connection, but had to keep one that was concatenated with a
waiting producer's. It dropped the connection's earlier batches all the same.

**Fix.** `UnsequencedWindow.canDropBatch` keeps a batch while a later batch of one of its connections is kept, transitively. So a prefix of each connection is stored.

**Test.** `AbandonedKafkaRequestTest.keepsTheBatchOfAClosedConnectionWhoseLaterBatchIsStillStored`.

**Cost.** Up to four more sent batches of a partition can be stored after their connection has closed.
