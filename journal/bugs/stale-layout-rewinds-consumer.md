# A stale layout rewound or stalled Java Kafka consumers

**Found by** a model tester of the fix of [kafka-consumer-skips-recreated-topic](kafka-consumer-skips-recreated-topic.md), which caused it.

**Symptom.** Consumers of recreated topics started while the only voter was down. Of 48, 5 went back to offset 0, and 5 received nothing.

**Cause.** A listener fell back to its cached layout of the deleted stream. It took the newer epoch of a commit for that of a replaced stream, and put the old epoch into Metadata, which the client then ignored.

**Fix.** Only an earlier epoch is fenced or ended. Leaving the epoch out of such Metadata [caused skips](epochless-metadata-skips-recreated-topic.md), and was undone.

**Test.** `MetadataRequestsTest.endsOnlyTheEpochOfAnEarlierStream`.

**Cost.** A position is [not validated](position-without-epoch-skips.md) after a new cluster with lower stream ids has replaced the consumer's own.
