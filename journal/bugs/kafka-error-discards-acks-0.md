# One failed request discarded the valid records of a Kafka producer with `acks=0`

**Found by** a model's reading of the fix for [expiring batches](unacknowledged-batch-expires.md), and then reproduced.

**Symptom.** A Java producer sent 100,000 valid records of 1 KB under a quota of 2 MB/s, and 30 with an oversized key. Of the valid ones, 10,920 were missing.

**Cause.** With `acks=0`, only a close can report an error. `KafkaConnection` then discarded the requests that it had read but not deferred, and the reset discarded those in both sockets.
A Metadata request during an expired token lease did the same, and so did a refused request with other `acks` on that connection.

**Fix.** A closing connection discards only the requests that have a response. If it has had a request with `acks=0`, the node shuts down only its output, and runs
such requests until the producer closes too. The case now loses no record. A revoked token or an invalid frame length still closes the socket at once.

**Tests.** In `UnacknowledgedProduceTest`: `storesTheRequestsThatWaitBehindAnInvalidOne`, `storesTheRequestsThatWaitBehindAnAbandonedOneWithAcks` and
`storesTheRequestsBehindAMetadataRequestThatFailsForAnExpiredLease`. In `KafkaProtocolTest` and, with TLS, `KafkaAccessTest`: `storesRecordsWithZeroAcksUntilTheProducerClosesAfterAnError`.

**Cost.** A producer that never reads its socket does not notice the error. One that reconnects can [overtake its backlog](metadata-timeout-loses-acks-0.md), as before.
A batch with an invalid record is still refused whole, as in Kafka.
