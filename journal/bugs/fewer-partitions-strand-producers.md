# Fewer partitions stalled or ended running Kafka producers

**Found by** a model tester of connectors.

**Symptom.** From 12 to 4 partitions, librdkafka kept the removed ones with their last leaders, and 597 of 5,000 records stayed queued after a node's failure. The Java producer never sent the batches of removed partitions.

**Cause.** Kafka never lowers a count, so clients handle that only for a new topic id, or not at all.

**Fix.** The leader refuses fewer partitions, for the stream and for each prefix topic. A new topic id was rejected, since it would not keep keys in order. The check is no part of the command, so earlier logs replay.
Its first version judged a computed change against newer settings than it was computed from, which failed one of 200 simulated seeds. It now answers `FENCED`, and the client computes the change again.

**Tests.** In `RenumberedOffsetsTest`: `fewerPartitionsAreRefusedWithoutAChange` and `partitionsThatWereComputedBeforeAnotherChangeAreComputedAgain`.

**Cost.** Fewer partitions need a copy to a new stream.
