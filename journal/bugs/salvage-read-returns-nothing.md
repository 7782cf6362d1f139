# The salvage read none of the untiered events, and exited 0

**Found by** a model tester of the operator's tools, with a stream of 9 epochs.

**Cause.** Lineage marks are named by stream id. The old cluster's seek found a mark of the restored cluster, whose segments are all beyond its own tail.

**Fix.** `RetentionService.findMark` uses no mark until the container has verified that the bucket is of its history, which also covers a
rolled-back cluster, and never one of a later generation, which covers the seconds until a running node notices a restore.

**Test.** `SalvageTest.seekIgnoresTheMarksOfTheRestoredCluster`.

**Cost.** The first seek after a failover waits up to 1 s for that verification.
