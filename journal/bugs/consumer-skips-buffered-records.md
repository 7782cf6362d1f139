# A Kafka consumer skipped buffered records

**Found by** a model tester of the Kafka listener.

**Symptom.** A consumer with `fetch.min.bytes=65536` and `fetch.max.wait.ms=5000` received about 1,000 of 1,500 records, without an error, while
30 other consumers waited for read memory.

**Cause.** `FetchSession.dropCursorsIfStalled` dropped the cursors of a pending fetch and then answered from them. `PartitionCursor.discardEvents`
left `receivedOffset` ahead of `nextOffset`, which is also how a cursor represents the offsets that a restore skipped. The answer was therefore an
empty batch that moved the consumer past the discarded records. `dropPausedCursors` did the same after a pause of 500 ms inside `fetchRecords`,
and `getCursor` for a partition that a request listed twice.

**Fix.** `discardEvents` resets `receivedOffset`, so no dropped cursor can move a consumer, whoever drops it. A stalled session answers its fetch
before it drops its cursors, `dropPausedCursors` measures from the start of the request, and only the last entry of a partition counts, as in Kafka.

**Tests.** `PartitionCursorTest.doesNotMoveTheConsumerPastDiscardedEvents`, `KafkaProtocolTest.answersOnceForAPartitionThatAFetchListsTwice`.

**Cost.** None.
