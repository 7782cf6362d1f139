# While only a lagging voter answered, a Kafka connection committed once a second

**Found by** a model tester of the fix of [stale-voter-drops-commit](stale-voter-drops-commit.md), which caused it. At five `commitAsync` calls a second,
their latency grew to 28 s, and then 151 failed.

**Cause.** `LayoutCache` asks the quorum after an answer that is older than its own layout. Meanwhile every lookup waited 1 s, and a connection's requests run in turn.

**Fix.** While that request is pending, lookups return the cached layout at once. Offset requests still confirm it with a container.

**Test.** `LaggingVoterTest.successiveCommitsDoNotEachWaitForTheQuorum`. **Cost.** None.
