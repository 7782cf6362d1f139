# A failover under 10,000 backlogged writers collapsed throughput

**Found by** a model tester of peak load.

**Symptom.** The rate fell from 200,000 events/s to between 12,000 and 51,000, and healthy nodes went on probation in turn.

**Cause.** Each writer raised its request size to 1 MiB for a new owner, whose loop then read a request from every connection in iterations of 1 to 5 s.

**Fix.** A writer halves its request size when it loses requests in flight, and grows it only while the new owner answers promptly. A new owner thus gets no
more from a connection than its predecessor did. `UnpackQueue` still resumes all connections together, as it did in the controls that passed.

**Test.** `WriterFlowTest.movesToTheNewOwnerOfAKilledNodeAndResendsTheBacklogWithoutAProbe`. It replaces a test that required the whole backlog in one request,
and keeps its limit of 60 ms.

**Limit.** The case needs its cores. On 32 idle ones, the rate went from 191,000 to 156,000 events/s, without a probation. On 22 that five other clusters shared, the rate held, but one
node went on probation. On six shared ones, it fell from 230,000 to 13,000, with three probations. No event failed in any of these runs.

**Open.** A loop still reads a request from every connection in one iteration. If that takes over 1.5 s, its node goes on probation, the move discards the
work, and the writers resend to the next node.

**Test of the open part.** `FailoverResendTest` has two expected failures, for probation and for throughput. `LoopCpuLimit` gives each simulated loop 5 MB/s of
appends, and 500 writers use 70% of that. The owner loses power, and a `controller.failure-timeout` of 15 s lets the backlogs grow for 5 s; the default leaves them too small at
this load. With 10 seeds, a healthy node went on probation each time, and the next 25 s had 83 to 317 events/s of 3,500. Iterations took up to 7 s with seed 1.
Both controls caught up without a probation with every seed: the same failover on one shared connection, and the default timeout on 500 connections. The failing case
also caught up with requests limited to 2,200 bytes, as an experiment. The model omits the cost of recovery and of connections.

**Failed attempts at a test.** Writers with endless backlogs caused probations in this model even without a failover, so that load had no passing control. That was not tried
on real nodes with few cores. At 2 MB/s for each loop, one shared connection's requests in flight were enough for a probation.

**Cost.** A backlog of more than four requests needs further round trips after a failover.
