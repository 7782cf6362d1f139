# A change of leader reorders the records of a producer with `acks=0`

**Open.** Found by a model tester, as the remainder of [another bug](metadata-timeout-loses-acks-0.md).

**Symptom.** Batches wait in a node that is cut off, the producer moves to another node, and the first node stores them later. Kafka reorders such a producer only at a reconnection; its former leader drops the batches.

**Cause.** The batches have no producer id or sequence, so neither node can relate them.

The first node can only store them late or drop them. Dropping them, as Kafka does, would keep the order, but lose records at every move of a partition, since a node forwards what it no longer leads. It was not built.

**Test.** `UnacknowledgedProduceTest.keepsTheOrderOfAProducerThatMovesToAnotherNode`, which is expected to fail.
