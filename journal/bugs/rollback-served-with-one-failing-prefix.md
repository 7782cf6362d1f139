# A rolled-back cluster served its old state while one container's objects failed

**Found by** a model tester of the recovery fixes.

**Symptom.** All directories were rolled back, and one container's fence records answered 503 at the start. A read returned 10 of 30 events, and an append was acknowledged on the old history.

**Cause.** [An earlier fix](restart-with-partial-bucket-access-stops-streams.md) counted a timed-out container as compared if the bucket answered another container of its store.

**Fix.** That rule is deleted. While the bucket answers any container, the cluster waits for all of them.

**Rejected.** Serving all but the uncompared container. It may have the only evidence, so the stream list would be old, and the other containers would acknowledge appends on the old history.

**Cost.** [One failing prefix stops all streams](failing-prefix-stops-restart.md) after a start of all stores, as in the last release.

**Test.** `RollbackEvidenceTest.noContainerOfOldCopiesAnswersWhileTheListingsOfTheChangedOneHang`.
