# A short pause duplicated the records of a Kafka producer without idempotence

**Found by** a model tester of the listeners.

**Symptom.** After pauses of 2.5 s, far below any client timeout, 3 to 8 records of a default librdkafka producer were stored twice.

**Cause.** The [refusal](paused-node-reorders-plain-producer.md) of a request closed its connection at once. That discarded the responses of earlier requests,
whose batches were stored, so the producer sent them again.

**Fix.** When a request cannot start, for whatever reason, `KafkaConnection` discards it and all later ones, answers the started ones, and then shuts down only its output.
A full close with unread input would send a reset, which can discard the responses too. The close after `REQUEST_TIMED_OUT` does the same. A connection with `acks=0`
still closes at once, since only that stops its producer.

**Test.** `AbandonedKafkaRequestTest.answersTheStartedProduceRequestsBeforeItClosesForARefusedOne`. Its channel has no half-close, which only the tester's script covers.

**Cost.** The socket of a client that ignores the end of its input stays open for 10 s more.
