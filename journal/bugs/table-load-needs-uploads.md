# After a failover, the catalog served no table while the bucket refused uploads

**Found by** a model tester of the fixes for copied clusters and buckets. Every load failed with 503 after 30 s, although the table was readable. No release had this bug.

**Cause.** The verification of [copy-leaves-table-version](copy-leaves-table-version.md) sends `CompareProgress`, which a container answered only after its
new owner had stored a manifest.

**Fix.** A container answers that request from its log at once. The wait had also kept a rolled-back or copied cluster from deleting a tombstone, except where the
writer found a version foreign without asking a container. The writer now has the containers check the bucket before every such deletion. All its other changes
follow `GetChunkChanges`, which still waits.

**Test.** `ChunkChangeLogTest.aNewOwnerThatCannotUploadAnswersOnlyComparisons` and `TableWriterTest.aClusterThatMayNotChangeTheBucketDeletesNoTombstone`.

**Cost.** One more check of the bucket when a foreign version is replaced. The first load of a table still needs its stream's containers.
