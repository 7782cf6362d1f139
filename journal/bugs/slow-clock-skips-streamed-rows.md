# A slow clock made Spark's streaming read skip rows

**Found by** a model tester of the lake.

**Symptom.** With the table writer's clock 10 minutes behind, a reader with `stream-from-timestamp` got 30 of 50 rows, and no error.

**Cause.** Snapshots had the time that the Iceberg library takes from the node's wall clock, so they could precede the reader's timestamp.

**Fix.** `SnapshotHistory` gives every snapshot the cluster time, or the previous snapshot's time plus 1 ms if that is later.

**Wrong guess.** That setting the snapshots' times suffices. The library's builder takes `last-updated-ms` from the wall clock, and refuses a snapshot that is a minute later. `StoredTable` sets the current snapshot and that time in the JSON instead.

**Test.** `IncrementalReadTest.snapshotsHaveIncreasingClusterTimesAndExpireByThem`.

**Cost.** Up to two requests to the controller, and one more conversion of the metadata to JSON, for each version. No version is written while the cluster time is unknown.
