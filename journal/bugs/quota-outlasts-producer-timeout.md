# A small quota duplicated the records of a Kafka producer without idempotence

**Found by** a model tester of [the fix for starved connections](backlog-starves-light-producer.md).

**Symptom.** Four `kcat` processes sent 520 records of 1 KB to an ordered stream with a quota of 7 KB/s. There was no fault, and 150 were stored twice.

**Cause.** The listener failed batches that were stored in part: the native writer's timeout was absolute, and `KeyedWindow` expired a started batch 15 s after its latest part.

**First fix.** The listener never fails a started batch for a quota. The writer's timeout runs from its last progress, which includes pacing. A timer expires the batches that
have not started, and ends the session after a pause of 15 s. The absolute timeout also stopped the backlog of a producer that had left, whose records are now
[withdrawn](paused-node-reorders-plain-producer.md) instead. The case stores no duplicate. A partition admits a batch whole, and did not have the bug.

If the producer's own request timeout passed first, it still closed the connection and repeated a batch that was stored in part. At 500 B/s, a Java producer stored
24 duplicates of 40 records. Two fixes were rejected: an earlier response would acknowledge records that are not stored, and skipping the stored prefix would
[deduplicate by content](resend-without-sequence-duplicates.md).

**Second fix.** A batch waits for the quota before its first record is sent. The case now stores no duplicate.

- `QuotaReserver` sends `ReserveQuota` to each of the batch's containers. They charge the quota in steps like those of a paced writer, so other writers keep their share.
  The charged bytes become the session's credit, and the quota does not delay the appends that it covers. Every record is charged before it is stored.
- The credit of a batch that fails is returned, and its repeat takes it over through any node. So a batch that needs longer than the request timeout still makes progress.
  A batch older than 5 s takes no returned credit, since it could then be stored just as its own producer times out.
- A batch that delays another result of its connection times out after 15 s. Otherwise the producer would time out, and repeat a stored batch too.
- Load reports count the bytes when they are charged, so the controller still divides the quota among the containers.
- The listener reserves again after a change of owner or layout.

A batch is still not atomic. The quota paces a started one as before if the listener has not learned of the quota yet, if the credit is lost in the second before it starts, or
beyond a container's limits on credits: 4,096 entries, and 32 MiB plus one minute of each stream's quota. A timeout while the batch is being stored is
[a resend without a sequence](resend-without-sequence-duplicates.md).

**Tests.** `QuotaReservationTest`. In `KeyedProduceTest`: `finishesAStartedBatchUnderAnyQuota` and `storesABatchOnceThatTheQuotaDelaysBeyondItsProducersTimeout`.
In `QuotaTest`: `admitsOnlyTheReservedBytesOfASessionBeyondTheLimit` and `passesOnlyChargedBytesToAnotherSessionUntilTheyExpire`.

**Cost.** A session with unanswered batches has a timer that runs once a second. The wire protocol has two more messages, and `LoadReport` one more field. Under a quota:

- Such a batch takes one more round trip, without a commit.
- A large record waits for its own share of the quota, where it used to delay the next ones. It fails if that exceeds the producer's delivery timeout.
- A producer with several batches in flight gets more retryable errors, and reconnects after each.
- The quota holds on average, but a client can reserve up to the limit and then append that much at once.
