# A change of the partitions ended a bounded Flink job with part of the events

**Found by** a model tester of connectors.

**Symptom.** The job finished without an error after 148,277 of 400,000 events.

**Cause.** A Fetch at an offset from before the change returned records from the new start, near 2^48. That position exceeded the job's stopping offset.

**Fix.** The change is [refused while a consumer is connected](repartition-reorders-idempotent-producer.md). A later Fetch at an earlier offset, as from a checkpoint, fails with `POLICY_VIOLATION`.
`OFFSET_OUT_OF_RANGE` was rejected, since clients answer it with a silent reset. The offset 0 still stands for the start. Before feature level 5 the Fetch still jumps, since an earlier coordinator translates no commit.

**Limit.** After a restore, [a Fetch still jumps](restore-ends-bounded-read.md).

**Tests.** `RenumberedOffsetsTest.fetchAtAnOffsetFromBeforeAChangeOfThePartitionsFailsWithoutAReset`, and `KafkaRepartitionIT.partitionsChangeOnlyAfterTheKafkaClientsHaveStopped`.

**Cost.** A consumer with its own stored offsets must be given a new position after a change.
