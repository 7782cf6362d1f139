# Voters that could not save their terms never stand again (open)

**Found by** a model tester of the fixes for full disks, in 3 of 3 runs, and once on `27b4a36d`. No event is lost.

**Symptom.** All three Raft disks had no free inodes during an election. After that had ended, no leader was elected until a node was restarted. The status named no disk.

**Cause.** Ratis's election thread ends if it cannot write `raft-meta.tmp`, and reports that to nobody. `LogFailureRecovery` then checks only the free bytes.
Any other failure of that write should do the same. A voter that can save its term wakes the others.

**Possible fix, not attempted.** Reopen a server that stays a candidate in one term for several election timeouts, and probe its disk with a write.

**Test.** `RatisFullDiskTest.voterThatCannotSaveItsTermReportsItsDisk` is an expected failure. It covers the missing report, and not the missing election.
