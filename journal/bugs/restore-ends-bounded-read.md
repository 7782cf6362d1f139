# A bounded read that spans a restore ends without the renumbered events

**Found by** a model tester of connectors, as a lead of [the same bug after a change of the partitions](repartition-ends-bounded-flink-job.md). **Open.** It was shown in the simulator, and not with Flink.

**Symptom.** A consumer of an ordered or hashed stream stores an end offset, and a restore follows before it gets there. Its position then jumps beyond that offset, so it stops without the events from 2 s before the restore's reported time.

**Cause.** Those events have new offsets, since a lost event can have preceded any of them.

**Considered, and not built.** Failing the fetch would stop every running consumer after every restore, against the promise that they continue. A Fetch does not say that its reader is bounded.
Keeping the old offsets would let them name other events.

**Test.** `RenumberedOffsetsTest.boundedReadAcrossARestoreGetsEveryRetainedRecord`, expected to fail.
