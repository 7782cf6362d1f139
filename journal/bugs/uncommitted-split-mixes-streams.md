# After a declared loss, an uncommitted split joined a stream to the segments of another

**Found by** a model tester of a salvage fix, on separate processes.

**Symptom.** As in [uncommitted-split-deletes-stream](uncommitted-split-deletes-stream.md), but the lost log only creates the other stream.
A read of the split stream also returns the other's events, and an acknowledged append is stored in the other stream.

**Cause.** The other stream has the ids of the split's successors. `SegmentLifecycle` accepts an existing segment of that id without comparing its stream or range,
and an append names only a segment id, which the writer takes from the catalog's layout.

**Fix.** That of [uncommitted-split-deletes-stream](uncommitted-split-deletes-stream.md). The container's check alone would protect only readers, so the layout also omits the successors.

**Test.** `OldControllerLogTest.uncommittedSplitDoesNotContinueInAnotherStream`.
