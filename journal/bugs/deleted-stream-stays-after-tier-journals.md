# The chunks of `tier-journals` outlived their stream if the same cluster started again

**Found by** a model tester of the operator's tools.

**Symptom.** An operator ran `tier-journals`, started the old cluster instead of restoring, and deleted the stream. The command's chunk, with all 1,000 events, stayed in the bucket, and status was healthy. No read was wrong.

**Cause.** `ContainerTiering` writes under an incarnation that only its manifests name. The restarted cluster deleted those manifests and tiered the events again, and `OrphanCollector` left the objects of unknown incarnations alone.

**Fix.** An owner leaves the manifests that its log has not confirmed to `OrphanCollector`. A pass reads the obsolete ones, also scans their offline incarnations, and deletes the manifests last.
The manifest is thus the durable record, and nothing new is stored. Only manifests of this log and generation count, and an object is deleted by the rule for any orphan: only if the index lacks it.

| Rejected | Why |
| --- | --- |
| Delete the objects of unknown incarnations | They may belong to another history, such as a restored copy. |
| Write under the log's last incarnation | Its keys can collide with that owner's last uploads, and with those of another run. |
| The new owner logs the offline incarnations | The list of incarnations also proves which logs contain each other, and a separate list needs a new level. |

**Test.** `JournalTieringTest.restartedClusterDeletesTheChunksOfARunWithTheirStream`.

**Cost.** A manifest that a failed owner had not logged stays until the next pass, which reads it. Chunks whose manifests an earlier release has deleted stay.
