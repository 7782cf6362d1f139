# Lowering the partition count and raising it again ended an idempotent librdkafka producer

**Found by** a model tester of connectors.

**Symptom.** From 12 to 4 and back, the producer exited with `OUT_OF_ORDER_SEQUENCE_NUMBER` after 84,917 of 200,000 records.

**Cause.** The tester inferred from the client's log that it discards the queued records of removed partitions and keeps their sequences, which leaves a gap.

**Fix.** [The count never falls](fewer-partitions-strand-producers.md), and [no change is made under a producer](repartition-reorders-idempotent-producer.md).

**Test.** `RenumberedOffsetsTest.fewerPartitionsAreRefusedWithoutAChange`.

**Cost.** That of those refusals.
