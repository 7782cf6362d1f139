# Native readers and SQL still get the records that DeleteRecords has hidden

**Found by** a model that listed the known bugs. **Open**, and stated in the manual.

**Symptom.** After DeleteRecords on some partitions, only Kafka consumers stop getting the records.

**Cause.** A stream has one start time. It is truncated only as far as every partition has been deleted.

**Fixed part.** A change of the partitions [no longer shows them to Kafka again](delete-records-after-repartition-skips.md), and neither does [a restore](restore-renumbers-deleted-records.md).

**Considered, and not built.** A start for each key range would have to reach every native reader, cut, group and lookup, and the table's chunks, which mix key ranges and would need rewriting or delete files.

**Test.** `RenumberedOffsetsTest.nativeReaderGetsNoDeletedRecord`, expected to fail.
