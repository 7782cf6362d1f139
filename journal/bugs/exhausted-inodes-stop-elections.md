# Voters that could not save their terms never stand again

**Found by** a model tester of the fixes for full disks, in 3 of 3 runs, and once on `27b4a36d`. No event is lost.

**Symptom.** All three Raft disks had no free inodes during an election. After that had ended, no leader was elected until a node was restarted. The status named no disk.

**Cause.** Ratis's election thread ends if it cannot write `raft-meta.tmp`, and reports that to nobody. `LogFailureRecovery` then checks only the free bytes.
Any other failure of that write should do the same. A voter that can save its term wakes the others.

**Fix.** A candidate without an election thread for 1 s counts as a failed write: it reports its disk, and is reopened after a probe has succeeded. A timeout on the term was rejected,
since an isolated candidate repeats its pre-vote in one term. So were probes during every election, which miss a short failure.

**Test.** `RatisFullDiskTest.voterThatCannotSaveItsTermReportsItsDiskAndStandsAgain`.
