# A salvage keeps a stream that only some containers have deleted

**Open.** It needs the loss of the controller's log during a deletion, which was never confirmed.

**Found by** a model tester of the store, in the fix of [salvage-misses-later-streams](salvage-misses-later-streams.md).

**Symptom.** A power cut interrupted a deletion that the surviving log lacked. After `declare-lost`, the stream was listed, a read got `DATA_EXPIRED`, and the leader repeated the salvage forever.

**Cause.** `StreamSalvager` removed a known stream only if all its containers had deleted it.

**Partial fix.** One container's deletion suffices, as in a restore. The tester's case still fails: a container forgets a deleted stream once it has purged its slices.

**Considered; not built.** A missing part alone proves no deletion. Its container could have lost it, and deleting the stream would then destroy the other parts.
Not tried yet: ask that container whether the stream's segment ids are below its `SegmentsCreatedBelow`.

**Test.** `RollbackTest.removesAStreamThatOnlySomeContainersHaveDeleted`; `removesAStreamThatOneContainerHasDeletedAndPurged` is expected to fail.

**Cost.** None.
