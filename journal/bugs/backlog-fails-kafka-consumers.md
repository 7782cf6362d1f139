# A tiering backlog failed running Kafka consumers

**Found by** a model tester of the clients.

**Symptom.** While the object store was down, a backlog of 5,000 partitions reserved a quarter of the journal. A second consumer joined a small group,
and both members failed with `GROUP_MAX_SIZE_REACHED`.

**Cause.** `TableService` had the mistake of [group-growth-refused-permanently](group-growth-refused-permanently.md), whose fix changed only `GroupService`.

**Fix.** Both get their refusal from `ContainerBudget.findGrowthRefusal`. It is `THROTTLED` unless the container's own state exceeds the limit.

**Test.** `StateLimitsTest.refusesATableRetryablyUntilTheReservationsOfOtherContainersEnd`.

**Cost.** While the space is reserved, such a rebalance, or a partition's first commit, is repeated instead of failing.
