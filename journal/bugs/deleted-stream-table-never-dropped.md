# Deleting a stream with a table raised `table_behind`, and kept its chunks

**Found by** a model tester of the fixes for copied clusters and buckets. After `stream delete`, the publisher stored an empty table version in every interval and
failed with status 416, until `TableCleaner` had deleted the table one to two hours later. No release had this bug.

**Cause.** The check of [old-copy-takes-table-version](old-copy-takes-table-version.md) reads the first byte of the written object, and the tombstone was empty.
The in-memory stores refuse that range too, but the fake container of `TableWriterTest` did not read the object. The check also ran outside the table's lock,
so the cleaner could delete the tombstone first.

**Fix.** The tombstone has one byte, and is checked under the lock. Each attempt writes it anew, so an empty one of an earlier release is never read.
The other objects whose first byte is read are never empty, and all other ranges come from an index or a footer.

**Test.** `TableWriterTest.theDeletionOfAStreamIsAcknowledgedDespiteTheEmptyTombstoneOfAnEarlierRelease` and `theCleanerDeletesNoTombstoneDuringItsCheck`.
The fake container now reads the byte.

**Cost.** None. Only the tombstone's existence has a meaning, in every release.
