# librdkafka's records were stored up to 8 times after an outage

**Found by** a model tester of the Kafka listener.

**Symptom.** Appends stalled for longer than `message.timeout.ms`, and an idempotent producer's records were stored once for each epoch that it started meanwhile.

**Cause.** At each message timeout, librdkafka closes its connection and sends the remaining records under a new epoch. The node kept retrying the batches of closed connections, and a container
without a quorum added each epoch to its log.

**Fix.** The listener avoids storing a copy that its producer has given up.

- The idempotent batches of a closed connection or of an earlier epoch are not sent again, neither by `PartitionWriter` nor by `ContainerClient`. `KeyedSession` checks after the reservation.
- That does not recall a copy in a container's log or a paused node's socket. So the first batch of a later epoch is sent only after its container has answered an empty
  `AppendToPartitions` with a new commit. In keyed streams, the reservation and the outcome of the earlier batches serve that purpose.
- An idempotent request that waited through a pause is refused like any other. Its sequences protect it only within its epoch.

A batch that was sent to its container before the stall, or that stalls right after the probe, can still be stored beside its renumbered copy. No broker can prevent that: the copy
has other sequences and boundaries, and dropping records for equal content would lose those that the application sent twice.

**Test.** `AbandonedKafkaRequestTest.storesOnlyTheLastEpochOfRecordsThatAProducerRenumbersDuringAnOutage`, `doesNotRepeatAnIdempotentBatchWhoseConnectionHasClosed` and `ignoresAnIdempotentBatchThatWaitedThroughAPause`.

**Cost.** A new epoch delays its partition's batches on that event loop by about two round trips. Idempotent producers reconnect after a node's pause.
