# Kafka's tools could not describe a group after its topic had got fewer partitions

**Found by** a model tester of topics.

**Symptom.** OffsetFetch listed partitions 2 and 3 of a topic with two, and `kafka-consumer-groups` timed out on them.

**Cause.** The list filtered by stream id only, and OffsetCommit accepted any partition of an ordered or hashed stream, with the check that Produce uses.

**Fix.** `CommittedOffset.belongsTo` filters the list and the lags, OffsetCommit refuses a partition that does not exist, and [the count never falls](fewer-partitions-strand-producers.md).
A request that names its partitions is not filtered by the count: a stale layout would answer "no offset", which resets the consumer.

**Test.** `RenumberedOffsetsTest.removedPartitionsHaveNoCommits`.

**Cost.** None known.
