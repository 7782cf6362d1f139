# After a restore, a Kafka consumer skips expired records without an error

**Partly open.** **Found by** a model tester of the fixes for lost data. The last release has the same code.

**Symptom.** A group had committed offset 10 of 100. After a restore and a truncation, a fetch at 10 returned record 150 instead of `OFFSET_OUT_OF_RANGE`.

**Cause.** Once all events of an offset's numbering had expired, `RangePartition` continued at the first retained event, whatever lay between.

**Fix.** A restore's numbering counts from the first events of the restored segments. The first retained offset minus its origin is therefore a lower bound of the expired
events, and an old offset with a lower count is refused. A prefix topic still continues if only other keys' events have expired. No stored field is needed.

**Still open.** The bound omits the ancestors of the restored segments. If a partition had split or merged before the restore, a consumer can skip as many expired events as those had,
without an error. It can also skip as many as it had read of the events that the restore lost. A second restore, or a change of the partitions' boundaries, also makes such ancestors, as a later tester showed. Counting them needs a count for each partition, stored by the restore, which is a format change.

**Rejected.** Refusing every offset of an expired numbering. A group that had read everything would reset to the end, and [skip retained records](prefix-group-expires-behind-gap.md).

**A regression**, found by a model tester of that fix. A group of a prefix topic whose last record was renumbered got the error although it had read everything, and by default then skipped retained records.
The stored end of the prefix's expired records was in the new numbering, and so above every old offset. The two are now compared by their counts, which has the same limit as the bound above:
a third tester showed that a prefix consumer which had read lost events now skips up to as many expired records.

**Tests.** `ExpiredEndTest` and `ExpiredNumberingTest`, whose `refusesAnExpiredOffsetOfAStreamThatHasScaledBeforeTheRestore` is expected to fail.
