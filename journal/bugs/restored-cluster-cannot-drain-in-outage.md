# In a restored cluster, a node that joined during an outage of the object store never became ready

**Found by** a model tester of the operator's tools.

**Symptom.** Long after a restore, a node was added while the object store was down. Its container never recovered, a drain waited for it, and status said only that recovery was in progress.

**Cause.** A new container gets the cluster's generation, so `ManifestLoader` looked for its manifest, as for those of the restore.

**Fix.** A restore finishes only after all its containers have loaded, so one that has not loaded when the view has no pending restore has no manifest, and starts empty.
An unfinished restore of format version 1 or 2 is not in the view, and a container of it that started empty would delete its history. So the rule also needs feature level 4, and the first epoch of an added container.
A container of such a restore passes that epoch when the upgrade restarts its node, before the upgrade can be finalized. While a container waits for its manifest, status says so.

**Wrong guess.** The first fix took the opening of the fence chains as the proof of a finished restore. It passed the simulated test, but not the tester's case, which restarts all stores just before the outage.

**Remaining.** An added container still waits for the object store if its first owner fails before its first log entry or runs an earlier release, or below feature level 4.

The case also showed [an outage that moved containers](outage-after-start-moves-containers.md).

**Test.** `RestoredClusterOutageTest`.

**Cost.** None in formats or requests.
