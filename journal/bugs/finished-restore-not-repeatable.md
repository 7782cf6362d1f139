# A restore that was interrupted after its last step could not be repeated

**Found by** a model tester of the operator's tools.

**Symptom.** `restore` was killed before it printed. The repeat exited 2, advised a new cluster, and did not give the times that a salvage needs.

**Cause.** The claim refused every cluster that may change its bucket.

**Fix.** If the bucket's last owner record is the one that finished this generation's restore, the claim says so. The client then runs no step,
and reports the restored streams with the earliest time that the containers have kept.

**Tests.** `PendingRestoreTest`: `repeatOfAFinishedRestoreReportsItsTimeAndChangesNothing`, `clusterCannotRestoreItsOwnHistory`. `RestoreIT` expected
the refusal, and expects the first run's time instead.

**Cost.** The repeat has one time for all streams, and does not name the omitted ones.
