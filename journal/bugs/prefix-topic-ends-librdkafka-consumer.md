# A quiet prefix topic ended kcat

**Found by** a model tester of topics.

**Symptom.** While only other keys of its partition got events, kcat exited after about 5 s with "might be too large to fetch". librdkafka 2.14 reported that error twice a second.

**Cause.** Each fetch that passed only gaps was answered with a batch without records. librdkafka takes such a response for a truncated one, doubles its fetch size, and reports the error at 1 GiB.

**Fix.** Clients that name their software, other than Java's, get a control batch instead: the commit marker of a transaction, at the gap's last offset. Kafka sends those at a high rate,
so clients pass them. A list of librdkafka's names was rejected, since each binding can set its own.

**Test.** `PartitionCursorTest.endsAGapWithAControlRecordThatOtherClientsCommit`.

**Cost.** A gap takes 78 bytes instead of 61. Sarama and franz-go get the marker too, and were not run with it.
