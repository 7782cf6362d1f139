# A restore deleted the history if the new cluster had once had a stream

**Found by** a model tester of the operator's tools.

**Symptom.** A stream was created in the new cluster before `restore`, and deleted when `restore` refused. The repeat exited 0 with no
stream, and the chunks of the old stream 1 were then deleted.

**Cause.** Both clusters number streams from 1. The deleted stream stayed in its container as dropped, `ManifestLoader` kept that state, and
the restore took it for the deletion of the old stream. "Awaiting a restore" was no state of the cluster. For the same reason, a restore merged
the new cluster's Kafka tables into the restored ones, and a creation between the client's check and the claim locked the old cluster out of a
restore that was then refused.

**Fix.** The view has a replicated `pendingRestore`. It is set while no stream has ever existed and a member has `restore.cluster-id`, and
from `BeginRestore` to `FinishRestore`. The controller creates no stream meanwhile, and a bucket is claimed only in that state. A container
also replaces its whole state by that of its manifest.

The setting alone cannot be the condition, since salvage uses it too. Nor can the state be fixed at the cluster's founding: the manual has
the operator start without the setting first, to learn the id. `FinishRestore` goes to the controller before the bucket. In the other order,
an interruption between them would leave a pending restore that no claim can resume.

**Tests.** `PendingRestoreTest`: `creationWaitsForTheRestore`, `clusterThatOnceHadAStreamLeavesTheBucketUnclaimed`,
`restoreKeepsNoTableOfTheNewCluster`, `restoreThatIsInterruptedInItsLastStepCanBeRepeated`.

**Cost.** No stream can be created during a restore. A cluster that has had a stream must be started again from empty directories. Format
version 3 adds a component each to `NodeInfo`, `BeginRestore` and the controller's snapshot, and the command `RecordRestoreFinished`.
