# `retention.bytes=-1` was confirmed and ignored

**Found by** a model tester of clients and connectors. A topic got `retention.bytes=1000`, then four partitions, and then `retention.bytes=-1`. It looked unlimited, and 6,000 of 10,000 later records expired.

**Cause.** DescribeConfigs omits the size limit of several partitions, so `ConfigRequests` always kept it, also if the request named it. CreatePartitions left a limit that AlterConfigs refuses.

**Fix.** A request that sets `retention.bytes` to -1, or deletes it, removes the limit. CreatePartitions is refused while the topic has one.

**Tests.** `TopicChangeTest.sizeLimitOfSeveralPartitionsStaysUntilARequestRemovesIt` and `partitionsAreNotAddedToATopicWithASizeLimit`.

**Cost.** Such a topic needs its limit removed before CreatePartitions.
