# DeleteRecords after a change of the partitions made a group skip all its unread records

**Found by** a model tester of topics.

**Symptom.** After a change of the partitions and the deletion of 10 read records in each, a group got `OFFSET_OUT_OF_RANGE`, and skipped 400 of 400 unread records.

**Cause.** `TrimmedLog` compared an offset of the old numbering with the deletion's offset in the new one.

**Fix.** `PartitionLog.translateOffset` comes first, and only an offset that still names a deleted record is out of range. [OffsetFetch translates too](repartition-skips-sarama-group.md).
A prefix topic continues after any deletion, since the deleted records may all have had other keys.

The same sequence showed deleted records again, since a change dropped the deletions. A deletion is a rank in one partition, and has no equivalent where partitions overlap differently. So the change is refused
until those records have expired or are truncated, and the message has the command. A filter by key range and time would need a new stored form, and was not built.

**Tests.** In `RenumberedOffsetsTest`: `commitFromBeforeAChangeOfThePartitionsIsTheStartOfEach`, `fetchAtAnOffsetFromBeforeAChangeOfThePartitionsFailsWithoutAReset`,
`prefixTopicContinuesAfterTheDeletedRecordsOfOtherKeys` and `partitionsChangeOnlyOnceTheDeletedRecordsAreTruncated`.

**Cost.** That truncation also removes the earlier events of other partitions.
