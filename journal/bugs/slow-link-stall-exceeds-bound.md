# A slow link of the controller leader could stall a key for over 5 s

**Found by** `GreyFailureTest.nodeOnSlowLinkGetsContainersWithBackoff`, whose seed 2 stalled for 6.4 s at `6a00be4f`. Nothing was lost, and it showed only in the simulator.

**Causes.** The traces of the failing seeds showed three.

1. Since [slow-uplink-livelock](slow-uplink-livelock.md), a transfer ends a connection's silence, and only silence made a writer poll the view. So a writer kept sending to
   a superseded owner whose link was too slow to deliver the new view. In seed 82 the new owner was ready 2 s before the writer knew of it. The delay has no
   bound: it lasts as long as the transfer.
2. The simulator's model of Raft was wrong. When a voter stood against an impaired leader, the model elected that leader again in one case of three, so
   the stall had a geometric tail: seed 334 elected it five times in succession. In Raft, a candidate with a higher term loses only if it lacks an entry. With Ratis it won 30 of 30 such elections.
3. The voters replaced a leader only at the moment when it stopped counting as alive. One that was elected while it already received nothing stayed for good,
   and with it its containers. This showed in 1 of 1,068 seeds after the first two fixes.

**Fix.** `OwnerConnection` polls the view every 200 ms while a transfer is in progress. The model elects the suspected leader only if the candidate may lack an entry.
A leader that has reported for 1 s that it receives nothing counts as impaired, so a voter stands against it every second.

**Tests.** `SlowDeliveryTest.abandonsATransferWhenTheContainerMoves` fails without the first fix. `GreyFailureTest.slowLinkOfTheLeaderNeverStallsAKeyBeyondTheBound`
runs five seeds that had failed and seeds 1 to 30; `-Dtierstream.slowLinkSeeds=400` runs the original sweep. A model reviewer found the five alone less strict than that sweep.
`leaderThatIsElectedWhileItReceivesNothingIsReplaced` fails without the third fix.

| Version | Seeds | Above 4 s | Above 5 s | Longest stall |
| --- | --- | --- | --- | --- |
| `a50cc7c9` | 400 | 20 | 4 | 6.6 s |
| With the first fix | 370 | 16 | 1 | 5.3 s |
| With the first two | 1,068 | 17 | 0, and the one of the third cause | 4.4 s |
| With all three | 301 | 9 | 0 | 4.2 s |

The longest remaining stalls come when a container returns to the slow node after its probation: up to 3 s of recovery, and then 1 s of a slow commit.

**Cost.** Five small requests a second from a client thread, while one of its messages takes over 100 ms.
