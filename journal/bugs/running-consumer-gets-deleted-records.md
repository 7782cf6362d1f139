# A running Kafka consumer kept fetching the records that DeleteRecords had deleted

**Found by** a model tester of the Kafka listener.

**Symptom.** After 99,000 of a backlog of 100,000 records were deleted, a running Java consumer received over 98,000 of them, in about 100 new fetches.

**Cause.** The start offset was checked only when a cursor was created.

**Fix.** Each fetch compares its cursor with the deletions in a layout that is at most 2 s old, and DeleteRecords answers 2 s after its commit. A cursor that a deletion has passed
loses its records, and its consumer fetches again.

| Option | Outcome |
| --- | --- |
| Check with the watermark, once a second | Fetches that start after the answer would still get deleted records, of any amount |
| Ask the controller at each fetch | A round trip for every fetch of the cluster, and a stall without a controller |

**Test.** `RunningConsumerDeletionTest`.

**Cost.** DeleteRecords takes 2 s longer. Each event loop with consumers of a partitioned topic now fetches its layout once a second. When the controller falls silent, fetches can wait once for 1 s.
A node whose controller is silent, slower than 1 s or behind serves from its last layout, as it does for a new consumer.
