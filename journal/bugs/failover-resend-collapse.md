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

**Cost.** A backlog of more than four requests needs further round trips after a failover.
