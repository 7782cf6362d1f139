# After a restart, the failing objects of one container stop all streams

**Found by** a model tester of suspected bugs, as a part of [another bug](restart-with-partial-bucket-access-stops-streams.md). It is open.

**Symptom.** After a start of all stores, requests wait while one container's fence records or manifests fail and the rest of the bucket answers. Status names the container.

**Cause.** Those objects may be the only evidence of a rollback of all directories.

**Tried.** Counting the container as compared after 10 s. That [gave wrong answers](rollback-served-with-one-failing-prefix.md), and was undone.

**Not tried.** A second source of evidence, such as a listing of the container's chunks. It would miss a history that differs only in its manifests.

**Test.** `PartialBucketAccessTest.restartedClusterServesIfOneContainerCannotListItsRecords` is expected to fail.
