# New connections starved a stream's earlier writers

**Found by** a model tester of the append path. No release has it.

**Symptom.** 300 threads each connected, appended 100 KB and closed, for 20 s. A long-lived writer of the same stream waited 16.8 s, until that load ended, instead of 0.5 s.

**Cause.** A connection with a [postponed request](../interference.md) was queued at the head of its lane, like one with a small request. While new ones arrived as fast as turns were given, the others got none.

**Fix.** `TurnQueue.postponeInput` queues it at the tail.

**Test.** `TurnQueueTest.resumesPostponedConnectionsAfterAllEarlierOnes`.
