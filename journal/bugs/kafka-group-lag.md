# A Kafka group's lag omitted partitions, and included the offsets that a restore skips

**Found by** an earlier review of the console; it was on the list of known bugs. Partitions without a commit added no lag, and after a restore each other one added 2^40.

**Cause.** `KafkaGroupQuery` listed only committed offsets, and lag was the end offset minus the committed one.

**Fix.** It lists every partition, and sums the unread events of its retained segments.

**Tests.** `RestoredOffsetsTest.lagIncludesPartitionsWithoutACommit` and `lagExcludesTheOffsetsThatARestoreSkips`.
**Cost.** The query reads a partition's earlier segments unless the group has reached the active one. `KafkaGroupDescription.Partition` has a
new component, and `committed_offset` is -1 without a commit.
