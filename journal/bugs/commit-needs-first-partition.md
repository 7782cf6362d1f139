# Without a quorum, one dead store stopped Kafka commits for live partitions

**Found by** a model tester of the fix of [stale-voter-drops-commit](stale-voter-drops-commit.md), which caused it. With two voters dead, one of which
owned partition 0, OffsetCommit for another partition failed, and so did OffsetFetch for another topic of the group.

**Cause.** Only the container of partition 0 could confirm a layout, and OffsetFetch confirmed every topic in the group's table.

**Fix.** After 100 ms without an answer, `Backend` asks every container of the layout. The one that answers is asked first the next time.
OffsetFetch confirms only the requested topics.

**Tests.** `LaggingVoterTest.commitsWithoutAQuorumAndTheContainerOfTheFirstPartition` and `fetchesAnOffsetWhileAnotherTopicOfTheGroupIsUnavailable`.

**Cost.** One request to each of the topic's containers when the first is slow.
