# A restored cluster halted if its bucket was empty at a restart

**Found by** a model tester of the operator's tools.

**Symptom.** All nodes of a cluster that had once been restored exited when they restarted on an empty bucket, so its untiered events could not be salvaged. Other clusters kept running.

**Cause.** `BucketGuard` took `restore.cluster-id` as proof that the bucket must have an owner, although the setting may remain long after the restore.

**Fix.** A node that has run in its cluster ignores the setting when it decides whether to keep running. It still does not claim the empty bucket.

**Test.** `BucketGuardTest.onlyARestartedNodeKeepsRunningOnAnEmptyBucketWithARestoredClusterId`.

**Cost.** None.
