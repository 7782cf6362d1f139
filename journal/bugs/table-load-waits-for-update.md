# The catalog served no version of a table during a new publisher's first update

**Found by** a model tester of the fixes for copied clusters and buckets. After a restart with 900 new chunks, a load failed with 503 after 30 s, and did not
get the previous version. No release had this bug.

**Cause.** The verification of [copy-leaves-table-version](copy-leaves-table-version.md) took the table's lock, which an update holds until its end.

**Fix.** The verification only reads, and takes no lock. A concurrent commit can make the version that it has read look stale. That causes one redundant
update, which compares again under the lock. A load still waits for the replacement of a version that is foreign or stale.

**Test.** `TableWriterTest.aLoadGetsThePreviousVersionDuringTheFirstUpdateOfAWriter`.

**Cost.** Rarely, one more table version after a failover.
