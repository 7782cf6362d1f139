# A lagging voter's layout erased acknowledged Kafka commits

**Found by** a model tester of clients. It is the remainder of [stale-layout-drops-commit](stale-layout-drops-commit.md).

**Symptom.** A voter was paused while a topic was deleted and created again, and resumed after the other two were killed. Commits succeeded, but when the quorum returned the groups had no offsets, and consumers skipped 100 records. An open producer got no acknowledgement during the outage.

**Cause.** The leaderless voter answered with the deleted stream. `Backend.fetchLiveLayout` checked only cached layouts against their container, so commits were stored with the old stream id. `LayoutCache` replaced its newer layout with that answer.

**Fix.**

- OffsetCommit, OffsetFetch and OffsetForLeaderEpoch use a layout only if its container or a controller quorum confirms the stream. So do ListOffsets and Fetch before they treat a topic as not partitioned.
- `LayoutCache` accepts an older layout only from a quorum, and returns the cached one if that request times out.
- DescribeConfigs, CreateTopics with `validateOnly` and the list of a stream's Kafka groups ask a quorum. The list of all Kafka groups does so if a commit has a higher stream id than the layout.

A listener that has not seen the new stream can still describe the deleted one in Metadata until the quorum returns.

**Test.** `LaggingVoterTest`.

**Cost.** The three offset requests make one more container request for each topic; after 100 ms without its answer, they also ask the quorum. The requests of the last item wait without a quorum. While only a lagging voter answers, one lookup for Metadata or offsets in 15 s takes up to 1 s.
