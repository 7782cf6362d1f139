# A fast clock expired an incremental reader's position

**Found by** a model tester of the lake.

**Symptom.** After one version from a node whose clock was 2 h fast, a reader that was seconds behind failed with "the snapshot was expired or removed".

**Cause.** Snapshots expired by the wall clock of the node that wrote the next version.

**Fix.** They have [cluster times](slow-clock-skips-streamed-rows.md), and expire by the controller's age cutoff, as events do. Subtracting the delay from the cluster time would expire them early when an operator sets that time.

**Test.** `IncrementalReadTest.snapshotsHaveIncreasingClusterTimesAndExpireByThem`.

**Cost.** None beyond that of the cluster times.
