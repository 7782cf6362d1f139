# A Sarama group that was configured for Kafka 2.4 or later received nothing

**Found by** a model tester of outside specifications.

**Symptom.** Sarama 1.45.2 with `Version=2.8.0` looped on `EOF`.

**Cause.** Before 1.46, Sarama does not negotiate versions. It sent OffsetFetch 6 or 7, and the node served up to 5.

**Fix.** The node serves up to 7. Those versions add the flexible encoding, and `require_stable`, which has no effect without transactions.

**Test.** `KafkaProtocolTest.answersAnOffsetFetchOfVersion7`. That release of Sarama itself was not run with the fix.

**Cost.** None.
