# A slow link of the controller leader could stall a key for over 5 s

**Found by** `GreyFailureTest.nodeOnSlowLinkGetsContainersWithBackoff`, whose seed 2 stalled for 6.4 s at `6a00be4f`. Nothing was lost, and it showed only in the simulator.

**Causes.** The traces of the failing seeds showed two.

1. Since [slow-uplink-livelock](slow-uplink-livelock.md), a transfer ends a connection's silence, and only silence made a writer poll the view. So a writer kept sending to
   a superseded owner whose link was too slow to deliver the new view. In seed 82 the new owner was ready 2 s before the writer knew of it. The delay has no
   bound: it lasts as long as the transfer.
2. The simulator's model of Raft was wrong. When a voter stood against an impaired leader, the model elected that leader again in one case of three, so
   the stall had a geometric tail: seed 334 elected it five times in succession. In Raft, a candidate with a higher term loses only if it lacks an entry.

**Fix.** `OwnerConnection` polls the view every 200 ms while a transfer is in progress. The model elects the suspected leader only if the candidate may lack an entry.

**Tests.** `SlowDeliveryTest.abandonsATransferWhenTheContainerMoves` fails without the first fix. `GreyFailureTest.slowLinkOfTheLeaderNeverStallsAKeyBeyondTheBound`
runs five seeds that had failed.

**Cost.** Five small requests a second from a client thread, while one of its messages takes over 100 ms.
