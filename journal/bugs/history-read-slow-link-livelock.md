# A history read over a slow link downloaded the same slices forever

**Found by** a model tester of history.

**Symptom.** At 2 Mbit/s, a read of 27 MB had received 61 MB after 250 s, and returned no event.

**Cause.** `HistoryClient` took a node for silent until a whole slice had arrived, and limited each request to 60 s.

**Fix.** [Received bytes](slow-uplink-livelock.md) end a silence, and a request has no time limit. The limit had also moved a request that a busy node
never answered. That happens when the node answers one that was sent 60 s later. The silence timeout is capped at 60 s, as the limit had capped it.

**Test.** `SlowDeliveryTest.readsAMessageThatTakesMinutesOverASlowLink`.

**Cost.** A reader stayed with a node whose own link is slow: see [history-read-waits-for-slow-node](history-read-waits-for-slow-node.md).
