# A voter whose disk had no space for the leader's snapshot reported that it needed a leader

**Found by** a model tester of the fix of [full-disk-publishes-truncated-snapshot](full-disk-publishes-truncated-snapshot.md).

**Symptom.** With 5 MB free and a snapshot of 7 MB, the node stayed down, and no problem named its disk. The partial file was never deleted.

**Cause.** Ratis reports that failure only to the leader, and the voter checked its free space only while it had none.

**Fix.** A failed transfer checks the free space, which releases the reserve or raises `controller_log_failed`. Opening the log, or starting a transfer, deletes partial ones.
Without the latter, as a model tester showed for the first version, each retry left another partial file, and together they took the whole reserve.

**Tests.** In `RatisFullDiskTest`, `voterNamesItsDiskIfTheLeadersSnapshotDoesNotFitAndContinuesOnceItDoes` and
`failedSnapshotTransferReleasesOnlyTheMissingSpaceFromTheReserve`. **Cost.** None.
