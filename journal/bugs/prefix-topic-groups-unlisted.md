# No listing had the Kafka groups of a prefix topic

**Found by** model testers of access and of the console. A group with commits on `fleet.eu` was in no listing of `fleet`, and the listings of `fleet.eu` failed.

**Cause.** A listing first asked for reader groups, for which a prefix topic does not exist, and selected only the commits under the stream's own name.

**Fix.** A prefix topic has an empty list of reader groups. A stream's Kafka groups include those of its prefix topics, and each entry names its topic.

**Test.** `PrefixTopicGroupsTest`.
**Cost.** One more request for a stream with prefix topics. A group with commits on several of its topics has an entry for each.
