# A caught-up group of a prefix topic skipped retained records

**Found by** a model tester of topics.

**Symptom.** A librdkafka group had read every record of a quiet prefix. After a truncation and a restart it got `OFFSET_OUT_OF_RANGE`, reset to the end, and skipped 100 of 300 records.

**Cause.** librdkafka commits only after a message or a control record, so its commit stayed before the gap. The node refused that offset once other keys' events had expired behind it.
The same happened to any group that was stopped meanwhile, or commits its last record's offset plus one.

**Fix.** Gaps end with a [control record](prefix-topic-ends-librdkafka-consumer.md), which librdkafka commits. An expired offset of a prefix topic continues at the first retained event.

**Test.** `RangeSearchTest.prefixTopicContinuesAfterTheEventsOfOtherKeysHaveExpired`.

Groups of kafkajs and of an old Sarama release each received 40 of 40 records across a quiet period, a truncation and a restart.

**Cost.** At first, a consumer was [not told](prefix-topic-skips-expired-records-silently.md) when unread records had expired. That record has the exact rule.
