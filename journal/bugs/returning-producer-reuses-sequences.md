# A Kafka producer that returned to its old node stored other records at used sequences

**Found by** reading the [lease design](../producer-leases.md), which listed it as a cost.

**Symptom.** A producer of an ordered or hashed stream changed its node, returned within 2 s to its old connection, and sent other records at a sequence that the second node had stored. Both were stored and acknowledged.

**Cause.** The second session assumed that the first lease was no longer in use.

**Fix.** A lease's key names its node and incarnation. Before its first new batch, a session waits until the leases of other nodes that still run have been reported or have expired.
After an expiry it reports them itself. Otherwise a producer with a request timeout below 2 s would abandon every session before the wait for a holder that never reports has ended.

| Option | Why not |
| --- | --- |
| Wait for every earlier lease | It adds 2 s to each failover and reconnection. Each abandoned session also leaves a lease, so a producer with a short timeout would never get through. |
| The holder polls the table while it is idle | Several reads a second for every idle producer. |

**Limits.** No session waits for a node that is down in its view, for one of feature level 4, or for another connection to its own node. A producer that sends different records
under one sequence on two such connections within 2 s can still have both stored. Kafka's protocol forbids that.

**Cost.** A producer that leaves a running node waits for up to 2.1 s once, as after a change of partition leaders. Level 4 treats the longer key as any other.

**Tests.** `ProducerLeaseTest`: `storesNoOtherRecordsFromTheConnectionOfALostLease`, `waitsForNoLeaseOfANodeThatIsDown` and `continuesAProducerWhoseRequestTimeoutIsShorterThanALease`.
