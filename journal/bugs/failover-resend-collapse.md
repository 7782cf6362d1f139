# A failover under 10,000 backlogged writers collapsed throughput

**Found by** a model tester of peak load.

**Symptom.** The rate fell from 200,000 events/s to between 12,000 and 51,000, and healthy nodes went on probation in turn.

**Cause.** A new owner's loop read a request from every connection in one iteration, which took 1 to 5 s. Its commits waited as long, so its node went on probation,
the move discarded the work, and the writers resent to the next node.

**Fix.** A container starts 8 new connections every 0.5 ms, and resumes paused ones in [rounds](../interference.md#turns) of 1 MiB, so commits proceed between them. A writer also restarts
with its least window. That alone was the first fix, and was enough only on 32 idle cores: on six shared ones the rate fell from 230,000 to 13,000, with three probations.

**Test.** `FailoverResendTest`. `LoopCpuLimit` gives each simulated loop 5 MB/s of appends, and 500 writers use 70% of that. The owner loses power, and a `controller.failure-timeout` of 15 s
lets the backlogs grow for 5 s. Before the fix, a healthy node went on probation with each of 10 seeds, and the next 25 s had 83 to 317 events/s of 3,500. With seed 1, the longest iteration
fell from 7 s to 0.6 s, and the writers catch up in 16 s. The model omits the cost of recovery and of connections.

The original case, with 10,000 writers on a machine that other work saturated, had 684,000 events/s before the kill and 368,000 in the 16 s from the kill to its end, without a probation.
The rate rose for 7 s after the kill. An earlier run, before large requests took turns during the starts, fell to 6,000 events/s for 8 s.

**A failed fix.** The number of started connections first doubled, up to 256, in each interval without a large request. An anonymous writer sends its first request a round trip after
its start, so the limit had doubled five times before any arrived. One iteration took 2.5 s, and the probation remained.

**Failed attempts at a test.** Writers with endless backlogs caused probations in this model even without a failover, so that load had no passing control.

**Cost.** A backlog of more than four requests needs further round trips after a failover, and 1,000 connections take at least 63 ms to start.
