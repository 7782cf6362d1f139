# After an upgrade during an interrupted restore, the creation of a stream did not wait

**Found by** a model tester of the operator's tools, and reproduced in the simulator.

**Symptom.** An earlier release began a restore, and the nodes were upgraded before it finished. A creation then succeeds, as in that release.
If it takes the name of a stream in the bucket, `restore` fails and says to delete the new stream. It then restores all events.

**Cause.** Earlier releases do not log the end of a restore, so the controller cannot tell their finished restores from interrupted ones.

**Fix.** Until a restored cluster has created its first stream, the leader sends a table request to container 0 before each creation. The container refuses it
[until the restore has finished](upgraded-restore-ignores-offsets.md), and the creation then gets `UNAVAILABLE`. No command or message changed.

The check ends with the first creation, or with a declared loss of the log, which also advances the stream ids. If the earlier release has itself created a stream
during the restore, later creations therefore do not wait.

**Rejected.** Taking each such restore as pending. A cluster whose restore had finished would create no stream after the upgrade, and its log would replay differently.

**Tests.** In `PendingRestoreTest`: `creationWaitsForARestoreThatAnEarlierReleaseBegan`, `creationSucceedsAfterARestoreThatAnEarlierReleaseBegan` and
`firstCreationAfterARestoreAndARestartNeedsNoObjectStore`. `restoreOfAnEarlierReleaseFinishesAfterTheDeletionOfANamesake` now logs its creation directly.

**Cost.** The first creation after a restore needs container 0. After an upgrade, or a failover just behind the restore, it also waits for that container's first
manifest, which needs the object store.
