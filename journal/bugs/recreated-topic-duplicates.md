# A retry was stored twice in a recreated stream

**Found by** a model tester of open leads.

**Symptom.** 120 acknowledged records of an idempotent producer were stored as 150, after their replies were lost in a stream that had just been created again.

**Cause.** As in [recreated-topic-wrong-partition](recreated-topic-wrong-partition.md). The first attempt used the progress table of the deleted stream, and the retry that of the new one.

**Fix.** The same.

**Test.** `IdempotentProduceTest.storesNothingInARecreatedStreamUnderTheDeletedOnesLayout`, with an ordered stream.

**Cost.** The same.
