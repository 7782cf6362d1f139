# Sarama could not commit offsets

**Found by** a model tester of the Kafka clients.

**Symptom.** A consumer group of Sarama 1.22 read the same 10 records after every restart. With its version set to Kafka 0.11, it could not create a topic either.

**Cause.** Sarama does not negotiate versions, and sends version 1 of OffsetCommit and, for 0.11, of CreateTopics. Kafka 4 has removed both from its library, so the listener closed the connection.

**Fix.** `RemovedVersions` converts them to and from version 2. They are not advertised, since a client that negotiates has version 2. The group now reads 10 records, and then none.

A model tester of that fix found that Sarama set to 0.11 could not authenticate. Clients before Kafka 1.0 send version 0 of SaslHandshake and then a SASL message
without a header, which `SaslExchange` now accepts.

**Tests.** `KafkaProtocolTest.storesACommitOfVersion1` and `createsATopicWithVersion1`, and `KafkaAccessTest.authenticatesAfterVersion0OfTheHandshake`.

**Cost.** None.
