# A timed-out DeleteTopics, group reset or PATCH ran when its node resumed

**Found by** a model tester who followed the leads of others.

**Symptom.** After a node resumed, a recreated topic with 1,000 acknowledged events was deleted, a reader group skipped 1,000 events, and a removed
retention limit was back.

**Cause, fix and cost.** Those of [abandoned-admin-request](abandoned-admin-request.md). On the Kafka port, the guard covers CreateTopics,
DeleteTopics, DeleteGroups, OffsetCommit and JoinGroup, whose late copy would fence a static member.

**Tests.** `AbandonedKafkaRequestTest`, `AbandonedHttpRequestTest`.
