# A closed Kafka connection left a gap in its producer's records

**Found by** a model tester of the listeners.

**Symptom.** After producers without idempotence were killed under a quota, their keys had gaps: `291 follows 280`.

**Cause.** [An earlier fix](paused-node-reorders-plain-producer.md) drops the batches of a closed connection, but had to keep one that was concatenated with a
waiting producer's. It dropped the connection's earlier batches all the same.

**Fix.** All batches of a closed connection are dropped together, since its parts are now removed from a concatenated batch. The first fix kept them all instead,
which stored them late.

**Test.** `AbandonedKafkaRequestTest.dropsAllBatchesOfAClosedConnectionAlsoAConcatenatedOne`.
