# A node with a journal of another history halts

**Open.** Found in [a trial of the manual](../manual-trial.md#the-remedy-that-halted-a-node).

**Symptom.** After a rollback of the cluster, a node joins with its newer directory, from which the file `position` has been deleted. It halts on the invariant "an owner never writes two values at one index".

**Cause.** Only that file shows the other history. The old controller log assigns the same container and epoch again.

No fix has been built. The node should be refused with advice to empty its directory.

**Test.** `ManualRecoveryTest.nodeWithAJournalOfAnotherHistoryAndNoPositionBreaksNoInvariant`, which is expected to fail.
