# Kafka's `validateOnly` approved changes that the token may not make

**Found by** a model tester of access control, with a read token's dry runs of CreateTopics, CreatePartitions and IncrementalAlterConfigs.

**Cause.** The controller checks the admin right, and a validation sent it only a lookup.

**Fix.** `TopicRequests` checks the right for each validation. The authorized operations now also list `ALTER` and `ALTER_CONFIGS` for an admin's topics, and `DESCRIBE_CONFIGS`
for the cluster, which librdkafka's test suite had missed. Kafka's other operations on the cluster are refused here, so they stay absent.

**Test.** `KafkaAccessTest.validatesAChangeOnlyForAnAdmin`. **Cost.** None.
