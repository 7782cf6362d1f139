# A new column stopped a table whose last version came from a faster clock

**Found by** a model tester of the lake.

**Symptom.** After a clock was corrected by an hour and a column was added, every flush failed with "Invalid update timestamp".

**Cause.** `StoredTable.withColumns` modified the stored metadata, whose snapshot log the library then compared with the wall clock.

**Fix.** It builds the metadata anew, as a commit does, and [no time comes from the wall clock](slow-clock-skips-streamed-rows.md). Tables that already have future times continue from those.

**Test.** `IncrementalReadTest.snapshotsHaveIncreasingClusterTimesAndExpireByThem`.

**Cost.** None.
