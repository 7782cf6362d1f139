# `table_behind` stayed after the table was current

**Found by** a model tester of placement.

**Symptom.** After an outage of the object store, status had `table_behind` with "Connection refused" for 26 s after `stream flush` had updated the table.

**Cause.** Only the periodic round removed a failure, once in each `catalog.interval`.

**Fix.** A successful flush removes the failure of its table. If others remain, it starts the next round at once. Without a flush, the problem still lasts until the next round, and so does the table's lag.

**Rejected.** Shorter rounds while the problem is raised would let one damaged table multiply the versions of all others.

**Test.** `TableWriterTest.aFlushAfterAnOutageEndsTheProblemBeforeTheNextInterval`.

**Cost.** While the problem is raised, a flush also updates the other changed tables.
