# A copied cluster's table version left a gap that no flush closed

**Found by** a model tester of the operator's tools. After the procedure for a copied cluster, a stream had 5,000 events and its table 3,000 rows.

**Cause.** A table was continued if its cluster id and change sequences matched. A copy has the same id, and uses the same sequences for other chunks.

**Fix.** Each version records the epoch, incarnation id and log end of each container. The writer starts from an empty snapshot if a log lacks its
position, if the version's start time is after the stream's, or if the version is that of a deletion although the stream exists. It then also deletes
the copy's tombstone, which would have made `TableCleaner` delete the table. If a version has no position, or one too old to check, the writer lists
the chunks. A stream may never change again, so each new publisher checks every table once, in the background and before the catalog serves it.

**Test.** The three tests of `TableWriterTest` with a copied cluster, and `ChunkChangeLogTest.onlyThePositionsOfItsOwnLogAreVerified`.

**Cost.** Two more requests to each container for a version. A listing of the stream's chunks for the first version after an upgrade, or after a pause of
more than `catalog.orphan-delay`. When container 0 changes its owner: a listing of `table/` and three requests to the bucket for each table, and the first
load of a table needs its stream's containers.
