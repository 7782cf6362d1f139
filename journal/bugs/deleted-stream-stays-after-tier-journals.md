# The chunks of `tier-journals` outlive their stream if the same cluster starts again

**Open.** Found by a model tester of the operator's tools.

**Symptom.** An operator ran `tier-journals`, started the old cluster instead of restoring, and deleted the stream. The command's chunk, with all 1,000 events, stayed in the bucket, and status was healthy. No read is wrong.

**Cause.** `ContainerTiering` writes under an incarnation that only its manifests name. The restarted cluster replaces those manifests and tiers the events again, and `OrphanCollector` leaves the objects of unknown incarnations alone.

| Option, not built | Why not |
| --- | --- |
| Delete the objects of unknown incarnations | They may belong to another history, such as a restored copy. |
| Write under the log's last incarnation | Its keys can collide with that owner's last uploads, and with those of another run. |
| The new owner logs the manifest's offline incarnations | The likely fix. The list of incarnations also proves which logs contain each other, and a mistake there deletes live chunks, so it needs its own fault tests. |

**Test.** `JournalTieringTest.restartedClusterDeletesTheChunksOfARunWithTheirStream`, which is expected to fail. `deletesTheChunksOfADeletedStreamAfterARestart` is its control.
