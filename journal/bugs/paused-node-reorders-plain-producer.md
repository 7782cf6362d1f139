# A resumed node appended an abandoned Kafka batch after later records

**Found by** a model tester of the clients.

**Symptom.** A producer without idempotence, with one request in flight, timed out on a paused node and continued elsewhere. The topic had `0 1 2 3 4 5 6 7 8 9 3`.

**Cause.** The resumed node read the request from the closed socket, and ran it as it does for `acks=0`.

**Fix.** `ProduceRequests.checkProducer` applies the [guard](abandoned-admin-request.md) to a request that expects an answer and has no sequences,
and closes its connection.

**Still open.** A batch that had already reached its `PartitionWriter` when the node paused is sent, or sent again, when it resumes. The writer's
session is shared by all producers of the loop, so dropping one batch must not leave a gap in its sequences. That was not attempted. The expected failure
`AbandonedKafkaRequestTest.doesNotAppendARecordThatHadReachedItsWriterBeforeAPauseAfterLaterOnes` shows it.

**Test.** `AbandonedKafkaRequestTest.appendsARecordThatWaitedThroughAPauseOnlyIfItsProducerExpectsNoAnswer`.

**Cost.** After a pause of 2 s, such producers reconnect and send again.
