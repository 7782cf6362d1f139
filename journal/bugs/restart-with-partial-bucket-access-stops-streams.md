# After a restart, a partly reachable bucket stopped all streams

**Found by** reading, and reproduced on real processes by a model tester of suspected bugs.

**Symptom.** After a start of all stores, no append succeeded while two of three nodes got 403, one node could not list, or one fence record answered 503. A total outage delayed nothing.

**Cause.** The cluster served only if every container had compared its log, or every owner had failed to. Probation was to cover the rest, but it never applies to most stores, and it sees no symptom in failed listings.

**Fix.** A check that has timed out has one of three outcomes.

| The bucket answers | Outcome |
| --- | --- |
| No store | The cluster serves, as before. |
| Another store | `BucketlessStores` moves the containers to the stores whose checks have passed. They compare their logs there, so a rollback is still found, and tiering starts. |
| Another container of the same store | A move would not help, and [the cluster waits](failing-prefix-stops-restart.md). Counting the container as compared [hid a rollback](rollback-served-with-one-failing-prefix.md). |

| Option | Why not |
| --- | --- |
| Serve after any timeout | A rollback would go unnoticed although one node can prove it. |
| Move to every store that has not failed | A store that has lost its containers reports no failure, so two such stores would pass them back and forth. |

The first version let balancing return a container to a failing store as soon as the cluster served. It moved back and forth, and tiering never started. Such a store now gets none until the cluster has opened.

**Limits.** A container that cannot recover its journal still [stops all streams](late-container-hides-rollback.md).

**Cost.** The stores that reach the bucket own all containers until balancing returns them.

**Tests.** `PartialBucketAccessTest`, and `RollbackEvidenceTest.oldCopiesListNoStreamsIfOnlyAnotherNodeThanThatOwnerReachesTheBucket`.
