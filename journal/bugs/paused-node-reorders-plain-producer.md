# A resumed node appended an abandoned Kafka batch after later records

**Found by** a model tester of the clients.

**Symptom.** A producer without idempotence, with one request in flight, timed out on a paused node and continued elsewhere. The topic had `0 1 2 3 4 5 6 7 8 9 3`.

**Cause.** The resumed node read the request from the closed socket, and ran it as it does for `acks=0`.

**Fix.** `ProduceRequests.checkProducer` applies the [guard](abandoned-admin-request.md) to a request that expects an answer and has no sequences,
and closes its connection.

A batch that has already reached its `PartitionWriter` is not sent, or sent again, once its connection has closed. The writer's session is shared by
all producers of the loop. Renewing it, as after other failures, would have failed their batches too, and lost those with `acks=0`. So the session
continues, and its next batch skips the gap.

**Still open.** A batch is still stored late if it is in a socket to its container, if it was concatenated with a waiting producer's, or if its stream
is ordered or hashed, where the native writer has merged its events with those of other producers. Closing these would not restore the order:
[no broker can recognize](resend-without-sequence-duplicates.md) a request that the network delivers late.

**Tests.** In `AbandonedKafkaRequestTest`: `appendsARecordThatWaitedThroughAPauseOnlyIfItsProducerExpectsNoAnswer`,
`doesNotRepeatAPlainBatchWhoseConnectionHasClosedAndKeepsTheOthers` and `doesNotAppendARecordThatHadReachedItsWriterBeforeAPauseAfterLaterOnes`.
`doesNotAppendAnAbandonedRecordToAnOrderedStreamAfterLaterOnes` is the expected failure.

**Cost.** After a pause of 2 s, such producers reconnect and send again.
