# A producer without a connection that has produced does not stop a change of the partitions

**Found by** the model that wrote [the refusal](repartition-reorders-idempotent-producer.md), by reading. **Open.** No reordering was observed.

**Symptom.** A producer has the old count, but has not sent its first record, has been idle until its connection closed, or is cut off from every node. The change is admitted. If the producer
then has batches waiting when it learns the new count, it can reorder keys. The manual says to keep clients stopped during the change.

**Considered, and not built.** Counting connections that have requested the topic's metadata would see the first two kinds. An admin client also sends that request just before its CreatePartitions, and librdkafka's
admin client is a producer, so it would refuse its own change. No check can see a producer that is cut off.

**Test.** `KafkaRepartitionIT.producerThatHasOnlyFetchedThePartitionsRefusesTheirChange`, expected to fail.
