# After a start of all nodes, nodes that could only read the bucket stopped all tiering

**Found by** a model tester of the start-up comparison. It was a regression of [the fix for slow buckets](slow-bucket-hides-rollback.md), and in no release.

**Symptom.** Two nodes of three got 403 for their writes. They kept their containers, and no flush succeeded, on any node.

**Cause.** Only the failing probe of conditional writes had made such a node report the bucket as unreachable. That fix removed the probe from the containers' check, and counted any answered read as reaching the bucket.

**Fix.** Serving still waits only for the comparison. A container then passes the probe before it counts as checked. Once all containers have compared, the report can no longer hide a rollback, so a node whose first check is pending makes it again.

**Test.** `PartialBucketAccessTest.restartedClusterTiersIfTwoNodesOfThreeCanOnlyReadTheBucket`.

**Cost.** Such nodes lose their containers 10 s after their report, instead of at once, since the cluster already serves.
