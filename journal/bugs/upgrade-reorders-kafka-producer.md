# The upgrade from format 3 reordered a running Kafka producer's records

**Found by** a model tester of recovery.

**Symptom.** A Java producer ran through the full stop and the following `stream update --topic-partitions 12`. 34 of 40 keys were out of order. With librdkafka, 2,766 records failed.

**Cause.** Format 3 showed 12 partitions, and an upgraded stream has one. Batches for partitions 1 to 11 waited, while later records of their keys went to partition 0. The manual said that Kafka clients reconnect unchanged.

**Fix.** The upgrade steps stop these producers first, and the `stream update` is [refused while one is connected](repartition-reorders-idempotent-producer.md).
Giving upgraded streams 12 partitions was rejected: the one partition and its offsets are released, and the earlier count was a node's setting that no stream records.

**Limit.** A producer that runs through the upgrade against these steps still fails the records that wait for partitions 1 to 11.

**Test.** `KafkaRepartitionIT.partitionsChangeOnlyAfterTheKafkaClientsHaveStopped` covers the refusal. No test covers the steps.

**Cost.** Those producers are stopped during an upgrade that stops all nodes anyway.
