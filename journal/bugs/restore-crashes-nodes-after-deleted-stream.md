# A restore halted the nodes of a new cluster that had once had a stream

**Found by** a model tester of the operator's tools.

**Symptom.** After a stream had been created and deleted in the new cluster, `restore` halted one node after another with "a checkpoint follows
the one that recovery started from".

**Cause, fix, tests and cost** are those of [restore-deletes-history-after-deleted-stream](restore-deletes-history-after-deleted-stream.md).
Here the container with the dropped stream had a manifest, whose checkpoint was applied to a state that was not empty.
