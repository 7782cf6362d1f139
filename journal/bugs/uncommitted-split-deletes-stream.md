# After a declared loss, an uncommitted split deleted a live stream

**Found by** a model tester of a salvage fix, on separate processes.

**Symptom.** A leader dies with a split that only its own log has. The other two voters continue, delete another stream with newer segments, and lose their disks.
After `declare-lost`, the split stream is missing from the catalog, and a restore omits it. Its chunks remain.

**Cause.** The election commits the split, which the lost log never had, so the lost log has used its segment ids for other segments.
`SegmentLifecycle.createSegments` takes the successors' creation for a delayed repeat and answers `Success`, and the driver seals the parent with successors that do not exist.
`StreamSalvager.removeIfDeleted` takes a successor whose container lacks the stream as proof of a deletion.

**Fix.** A container refuses to create a successor whose id is removed, or belongs to another stream or range, so the parent stays active.
It also refuses to seal a parent that has other successors. While a stream is unverified, `StreamCatalog.getConfirmedLayout` gives clients and the salvage the parents
instead of pending successors, so only a successor that a sealed parent names can prove a deletion. No record or message changed.

**Tests.** In `OldControllerLogTest`: `uncommittedSplitDoesNotDeleteItsStream`, `uncommittedSplitDoesNotHideEventsAfterAnotherSplitOfItsParent` and `endsASplitThatTheLostLogHasFinished`.

**Cost.** The refused split [never ends](uncommitted-split-never-ends.md).
