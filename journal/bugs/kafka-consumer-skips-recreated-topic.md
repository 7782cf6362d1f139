# A Java consumer skipped the first records of a topic that was created again

**Found by** a model tester of clients. A group consumer ran while its topic of 100 records was deleted and created again with 300. It received
the last 200, got no exception, and committed 300. Apache Kafka 4.4.0 did the same in 2 of 3 runs of that program.

**Cause.** A fetch and a commit name a topic and an offset, so the old position was applied to the new stream, and stored with its id.

**Fix.** The leader epoch encodes the stream id. The consumer keeps it with its position, a fetch or commit with another stream's epoch is fenced, and
OffsetForLeaderEpoch moves the consumer to offset 0. Clients of 2.8.2, 3.4.0, 3.9.1 and 4.4.0 then received all 300 records in 12 of 12 runs.

- Only the Java client is offered the new requests. The epoch does not grow when a leader changes, and librdkafka 2.6.1 ignores such a leader.
- Epochs start at 2^30, so that those of offsets copied from Kafka are not taken for another stream's.
- The present epoch has no end offset. Its real end would move a consumer that is beyond it there, instead of applying its reset policy.
- Metadata has topic ids, since the client otherwise ignores the lower epochs of a cluster that replaces its own.

**Tests.** `KafkaIT.readsARecreatedTopicFromItsStart`; `acceptsAnOffsetWithTheLeaderEpochOfAnotherBroker` guards copied offsets.

**Cost.** A Java consumer sends one more request when it resumes from a commit or its leader changes. `committed` returns an epoch also for a commit that had none.
A stream has no epoch after 2^23 creations in a generation, or from generation 128 on. Positions without an epoch are
[still applied](position-without-epoch-skips.md).
