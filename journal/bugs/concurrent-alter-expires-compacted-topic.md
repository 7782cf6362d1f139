# Overlapping changes of a topic's settings expired a compacted topic

**Found by** a model tester of connectors. `cleanup.policy=compact` beside `retention.ms=10000` left a compacted topic with that retention, and all its records
expired, in 10 of 10 topics. Beside `segment.ms`, one of the two changes was reverted.

**Cause.** `ConfigRequests` computed all settings from one read, and `AdminOperations` made the change conditional on the version of a later one. After `FENCED`,
it sent the same stale settings again. CreatePartitions and `stream update --topic-partitions` used an unversioned read too.

**Fix.** `AdminOperations.updateStream(name, planner)` sends the stream id and the version of the layout that the planner saw, and plans again after `FENCED`.

- Passing that version to a prepared update would not do: `UpdateRounds` replaces the version of each update of a round. So a computed change has no `PrepareUpdate`.
- A computed change that takes a round's next version ends the round. Otherwise an abandoned update of the round could get the version after it, and undo it.

**Tests.** `TopicChangeTest.concurrentSettingsGiveTheResultOfASerialOrder`, `UpdateRoundsTest.refusesTheAbandonedUpdatesOfARoundAfterOneThatWasComputedFromALayout`.

**Cost.** Of N overlapping Kafka changes of one topic, the last needs up to N lookups. If they take over 5 s, it gets a retryable error. Not measured.

A model tester of clients and connectors then found the same cause in `8798e18f` as `concurrent-create-partitions-lowers-count`: of two overlapping CreatePartitions, the smaller count could apply last.
`TopicChangeTest.concurrentPartitionCountsEndWithTheGreatest` covers it.
