# A salvage never ended if the old log was splitting a segment that had been removed since

**Found by** a model tester of the salvage fixes, on separate processes.

**Symptom.** The old controller log had an unfinished split. The lost log had finished it, and then deleted or truncated the stream. After `declare-lost`, the leader
repeated `SealSegment` forever, and the deletion of any later stream hung. A deleted stream's name stayed reserved, and a truncated stream could not scale.
If the lost log had reused the name, the salvage never ended: no stream could be listed or created, and the new stream's events could not be read.

**Cause.** A container answers "not active yet" for a parent or successor that it has purged, and `OperationDriver` retried without limit.
Deletions and the verification of the layout wait for the activation. `StreamSalvager.deleteParts` also skipped a deleted stream with an activation,
so the parts that only the lost log knew accepted an open writer's appends.

**Fix.** After a declared loss, a failed step also sends `GetSegmentTails` for its segment. `DATA_EXPIRED` ends the activation: a deletion or truncation waits for
the earlier activations of its stream, so the lost log had finished it. Ending it activates no segment. `deleteParts` now skips only the containers that the catalog's own deletion reaches.
No record or message changed, and a cluster without a declared loss sends the same requests as before.

**Tests.** In `OldControllerLogTest`: `endsTheSplitOfAStreamThatTheLostLogHasDeleted`, `endsTheSplitOfAParentThatTheLostLogHasTruncated`,
`streamThatTheOldLogIsSplittingAndOneContainerHasPurgedDoesNotReturn` and `deletesThePartsThatFollowTheUnfinishedSplitOfADeletedStream`.

**Cost.** Such a split ends only after its step's timeout of 10 s. Until then, the containers that a deletion has not reached accept an open writer's appends, as during any unconfirmed deletion.

**Failed attempt.** Sending the query only after `SEGMENT_NOT_READY` had no effect, because `ContainerClient` retries that code and reports a `TIMEOUT`.

**Rejected.** A container's `createdBelowSegmentId` alone does not prove that an activation has ended, since resumed activations are not in the order of their segment ids.
