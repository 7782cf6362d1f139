# A writer stayed on its slow path to one node

**Found by** a model tester of health detection. It was a regression of [slow-uplink-livelock](slow-uplink-livelock.md).

**Symptom.** The path from a writer of 1 MB/s to one node carried 256 kbit/s. That node's keys stalled for 33 of 35 s. Release 2 stalled for at most 4.8 s.

**Cause.** `OwnerConnection` kept a direct route for as long as bytes crossed it. Probation cannot help, since the node's other links are sound.

**Fix.** During a transfer the client polls the owner. If that poll has taken 400 ms, it polls the owner through another node too. An answer that overtakes the direct
one shows that the slow link is neither the client's nor the owner's, and the connection moves to that forwarder. It stays there for 60 s while it makes progress, and
never returns in the middle of a message. The tester's case then stalled for 2.2 s.

**Failed attempts.** Waiting for a poll to time out, as release 2 did, stalled for 8.9 s in the simulator: polls behind two small requests take less than 2 s.
Treating the move as a lost connection made a large event miss its delivery timeout when every path was slow.

**Tests.** `GreyFailureTest.writerBypassesItsSlowPathToOneNodeAndReturnsToItLater` fails without the fix. `writerDeliversALargeEventWhenEachOfItsPathsIsSlow` shows that the
routes do not alternate.

**Cost.** A path that stays slow is tried again once a minute, which stalls its keys again. A path whose queue delays no poll, as with fair queueing, is not bypassed.
