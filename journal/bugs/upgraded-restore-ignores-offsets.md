# After an upgrade during an interrupted restore, a Kafka consumer was told "no offset"

**Found by** a model developer who tested a lead, in the simulator.

**Symptom.** A restore began with the command of format version 2, and the nodes restarted before it had added a topic. `OffsetFetch` answered -1 instead of the committed offset.

**Cause.** The [guard of the tables](offsets-ignored-before-restore.md) read only the view. Earlier releases do not log the end of a restore, so their restores are never pending in it.

**Fix.** A container of a restored generation that starts without a pending restore in its view refuses table requests until it has logged a manifest.
The bucket accepts none before the restore has finished. The record is in the journal, so later starts do not need the object store.

**Tests.** In `RestoredOffsetsTest`, `offsetFetchWaitsForARestoreThatAnEarlierReleaseBegan` and `offsetFetchWaitsForARestoreOfAnEarlierReleaseWithoutTheObjectStore`.
`PendingRestoreTest.everyContainerServesTablesAfterTheRestoreAndARestart` checks that the wait ends.

**Cost.** In a restored cluster, Kafka groups and idempotent producers wait for a container's first manifest after the upgrade, after its creation, or
after a failover just behind the restore. That manifest needs the object store and journal space.
