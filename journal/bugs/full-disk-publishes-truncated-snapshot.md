# A full disk replaced a voter's files with empty ones

**Found by** a model tester of [a fix in the Raft adapter](status-halts-deposed-leader.md), in two forms. Commit `27b4a36d` has the same code.

**Symptoms.**

- The disks were full for 5 s when the first snapshot was due. At any later restart, those voters halted with `controller metadata has formatVersion=0`.
- A disk was full during `change-voters`. The node halted with `configuration file is corrupt`, and its next start discarded its intact Raft log.

**Cause.** Ratis's `AtomicFileOutputStream` renames its temporary file when it is closed, also after a failed write. Both writers closed it in try-with-resources.
`ChecksummedFile` also writes `tokens`, `position` and `cluster-id`.

**Fix.** `RaftDirectory.replaceFile` aborts the stream after a failed write. Ratis makes the same mistake with a snapshot's checksum file, which is now deleted
after a failure, and with its term and configuration files, which were already repaired at each start.

Such snapshots may exist in format version 2. At a start, one without a checksum is deleted if the log has its entries. A log is purged only after a checksum is saved.

**Tests.** In `RatisFullDiskTest`, `failedSnapshotLeavesNoPartialFile` and `checksummedFileKeepsItsContentAfterAFailedWrite`.
In `RatisSingleVoterTest`, `startsWithPartialSnapshotsThatItsLogCovers`, with `keepsASnapshotWithoutAChecksumThatItsLogDoesNotCover` as its control.

**Cost.** After a crash between a snapshot and its checksum, the voter replays the log since the previous snapshot.
