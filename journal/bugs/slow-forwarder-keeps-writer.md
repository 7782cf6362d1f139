# A writer stayed on a slow forwarder after its direct route had healed

**Found by** a model tester of the core.

**Symptom.** Node 3 had a link of 5 Mbit/s and no containers. A writer of 3 MB/s lost its path to node 1 for 4 s, forwarded through node 3 and stayed there. Its keys stalled for up to 30 s. Nothing was lost.

**Cause.** `RouteSelector` drew the forwarder from all nodes that answered. `OwnerConnection` kept a forwarded route during a transfer, which never ends on a saturated one, and compared only direct routes.

**Fix.**

- A forwarder that owns containers is preferred, since a node on probation owns none. After a silent forwarder, all nodes are drawn again.
- A connection returns to the direct route as soon as the owner answers a poll and no [bypass](writer-stays-on-slow-client-link.md) runs. During a transfer, it does so [at most once a minute](flapping-path-starves-large-event.md).
- A forwarder whose poll is overdue is compared with another route, at most twice until a route has delivered messages for about 3 s.

Neither move discards a message that has been in transfer for over 10 s.

**Failed attempts.**

| Attempt | Result |
| --- | --- |
| Returning only after a whole message, and comparing forwarders | Passed the first simulated tests, but the tester's case stalled for up to 22 s. Polls on that link took 100 to 140 ms, and one request of the backlog took 17 s. |
| Never comparing a forwarder that a comparison had chosen | A forwarder that became slow during a bypass kept the writer. |
| Comparing without the limit of 10 s | `GreyFailureTest.writerDeliversALargeEventWhenEachOfItsPathsIsSlow` failed: a move discarded 147 s of transfer. |

**Tests.** `SlowForwarderTest`.

**Cost.** If each path of a client is slow, its connection changes routes up to five times a minute, and resends its unacknowledged requests each time.
While the direct route is cut or bypassed, a forwarder that owns containers and whose slow path delays no poll is kept, as in [writer-stays-on-1mbit-path](writer-stays-on-1mbit-path.md).
