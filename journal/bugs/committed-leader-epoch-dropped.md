# A committed leader epoch comes back as -1

**Found by** librdkafka's own tests. **Open.**

**Symptom.** An application commits an offset with a leader epoch, and OffsetFetch returns -1, or for the Java client the stream's epoch. Kafka returns the committed one.

**Cause.** `CommittedOffset` does not store the epoch, since [the epoch identifies the stream](kafka-consumer-skips-recreated-topic.md), and only the Java client is offered it.

**Considered, and not built.** Storing it needs a component at level 5. A consumer that gets a foreign epoch, as from offsets that MirrorMaker has copied, compares it with the epoch in Metadata and validates its position.
Clients other than Java are offered neither, and how each of them then behaves was not tested. No position depends on the dropped value.

Returning it can do harm. librdkafka's changelog has a fix for "stored offsets not being committed if they lacked the leader epoch", and its comparison of positions prefers the epoch.
Its batches here have no epoch, so by reading, a release before that fix would never commit again after a migration had copied one. That was not run.

**Test.** `RenumberedOffsetsTest.commitKeepsItsLeaderEpoch`, expected to fail.
