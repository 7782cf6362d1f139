# CreateTopics refused settings that are documented as ignored

**Found by** a model tester of the clients.

**Symptom.** A topic with `segment.jitter.ms`, `segment.index.bytes` or `compression.zstd.level` failed with `InvalidConfigurationException`.

**Cause.** `TopicRequests` listed only seven of Kafka's replication, flush, segment and compression settings.

**Fix.** It also ignores those three, the other compression levels, `index.interval.bytes`, `file.delete.delay.ms`, `preallocate` and both lists of throttled replicas.

**Test.** `TopicSettingsTest`. **Cost.** None.
