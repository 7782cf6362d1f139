# After an upgrade during an interrupted restore, the creation of a stream does not wait

**Open. Found by** a model tester of the operator's tools, and reproduced in the simulator.

**Symptom.** An earlier release began a restore, and the nodes were upgraded before it finished. A creation then succeeds, as in that release.
If it takes the name of a stream in the bucket, `restore` fails and says to delete the new stream. It then restores all events.

**Cause.** Earlier releases do not log the end of a restore, so the controller cannot tell their finished restores from interrupted ones.

**Rejected, not built.**

- Taking each such restore as pending. A cluster whose restore had finished would create no stream after the upgrade, and its log would replay differently.
- Asking a container before each creation, which knows the answer [once it has logged a manifest](upgraded-restore-ignores-offsets.md).
  That needs a new request, and makes creations in every restored cluster depend on that container.

**Tests.** In `PendingRestoreTest`, `creationWaitsForARestoreThatAnEarlierReleaseBegan` is expected to fail, and
`restoreOfAnEarlierReleaseFinishesAfterTheDeletionOfANamesake` checks the recovery.
