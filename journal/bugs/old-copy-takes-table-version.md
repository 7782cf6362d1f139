# A table version in an old copy of the bucket counted, so the real table stayed stale

**Found by** a model tester of the operator's tools. Back on the real bucket, a truncated stream had 1,000 events and its table 2,000 rows.

**Cause.** `TableWriter` acknowledged the changes without the checks of `OldCopyDetector`, so the stream was no longer among the changed ones.

**Fix.** Before any acknowledgement, also of a deletion, every container of the stream checks that the bucket has its last manifest or chunk, and then the
new version. For a copy that no container can detect, each new publisher also updates the tables that lack acknowledged changes
([copy-leaves-table-version](copy-leaves-table-version.md)).

**Test.** `TableWriterTest.aVersionInAnOldCopyOfTheBucketIsNotAcknowledged` and `theNextWriterReplacesAVersionWhoseSuccessorWentToAnUndetectedCopy`;
`ChunkChangeLogTest.theCheckOfATableObjectFailsInAnOldCopyAndWithoutTheObject` and `aTableWithoutTheAcknowledgedChangesIsStale`.

**Cost.** Two reads of one byte by each container of the stream, for each version.
