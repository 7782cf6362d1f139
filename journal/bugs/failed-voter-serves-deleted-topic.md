# After the leader's disk failed, every Kafka broker kept serving a deleted topic

**Found by** a model tester of the journal. The topic was created again with 6 partitions. All brokers listed the deleted one's 3, and a producer timed out.

**Cause.** The suspended voter knew no leader, took that for a lost quorum, and answered `GetLayout` from its frozen state. `ControllerClient`
accepted that as final, and kept that voter as its target.

**Fix.** Such a voter answers with `LeaderlessLayout`. The client then asks every other voter, and accepts the newest of those layouts only if none
names a leader. All users of `GetLayout` go through that client.

**Tests.** `ControllerClientTest.prefersTheLeadersLayoutToThatOfAVoterWithoutOne`, `acceptsTheNewestLayoutOnceNoVoterKnowsALeader` and
`RequestTest.voterThatHasLostTheOthersMarksItsLayout`.

**Cost.** One new message. Without a quorum, a layout takes one request to each voter, and 250 ms for each silent one.
