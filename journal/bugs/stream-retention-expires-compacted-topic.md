# `stream update --retention` expired the only records of a compacted topic's keys

**Found by** a model tester of clients and connectors. Kafka clients still saw `cleanup.policy=compact`, under which a retention has no effect.

**Cause.** Only the Kafka listener knew the policy.

**Fix.** The controller's leader refuses a retention or a size limit that would apply with a policy that lacks `delete`, and names the setting to change. The check is not in the command, so a replay is unchanged.
A topic that has both from an earlier release keeps its retention until a Kafka client alters it, or `stream update` removes it.

**Test.** `TopicChangeTest.compactedTopicGetsARetentionOnlyWithThePolicyDelete`. **Cost.** None.
