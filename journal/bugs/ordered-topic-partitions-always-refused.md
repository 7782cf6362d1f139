# `stream update --topic-partitions` always failed on an ordered stream

**Found by** a model tester of recovery. The command said that 2 partitions exceed "the 0 segments" of a stream with four.

**Cause.** `AdminOperations.updateStream` divided the segments of a layout that it had requested without segments. The only test used a hashed stream.

**Fix.** A change of partitions is [computed from a whole layout](concurrent-alter-expires-compacted-topic.md), like Kafka's CreatePartitions.

**Test.** `TopicChangeTest.partitionCountDividesTheSegmentsOfAnOrderedStream`. **Cost.** None.
