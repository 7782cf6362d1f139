# A writer stays on a slow path that delays no poll

**Open.** Appends are late, and none is lost. [writer-stays-on-slow-client-link](writer-stays-on-slow-client-link.md) fixed only the paths on which packets queue.

**Found by** a model tester of clients. Release 2 behaves the same.

**Symptom.** The path from a writer of 1 MB/s to one node carried 1 Mbit/s. That node's keys stalled for 18.7 of 25 s, and the stall grows for as long as the load exceeds the path's rate.

**Cause.** `ViewTracker.compareRoutes` compares routes only once a poll has taken 400 ms. A poll has its own connection and fits in a packet, so it measures the path's queue
and not its bandwidth. The tester's TCP (BBR) kept 3 to 5 packets queued, and fair queueing has the same effect. A lower threshold would only move the rate at which this starts.

**Failed attempts.** Both move to a forwarder after 2 s of continuous transfer, without a comparison. Both pass the test below, and both harm a client for which every route is slow.

| When the connection moves | Failures among the 17 cases of `SlowDeliveryTest` |
| --- | --- |
| At once | 4. On a link of 40 kB/s, one case of `sendsEachEventOnceOverASlowLink` is not delivered within 5 minutes, and the other reaches its delivery timeout. |
| After the next whole message | 2. One case of `sendsEachEventOnceOverASlowLink` is not delivered within 5 minutes, and `abandonsATransferWhenTheContainerMoves` fails. |

**Not tried.** Measuring the forwarded route's bandwidth while the direct one stays in use. That needs a padded request, which the protocol lacks, and it takes a share of a slow uplink.

**Test.** `GreyFailureTest.writerBypassesASlowPathThatDelaysNoPoll` is expected to fail. It stalls for 18.7 s too.
