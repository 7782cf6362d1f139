# A change was confirmed although no node had saved a position after it

**Found by** a model reviewer of the [proof](../stale-controller-log.md#one-voter-is-old-and-one-is-lost), which covers hung disks of a minority, but not slow disks of all nodes.

**Symptom.** Every node needed over 500 ms to save the controller's position. A stream was created, the power failed, and the voters started from old logs. They led without the stream.

**Cause.** `PositionBarrier` took its timeout for a success, however few nodes had answered.

**Fix.** After the timeout, it still waits for a majority of the live nodes. With four or more of those, that includes one beyond an old and a lost voter.

**Limit.** With three nodes, the majority can be exactly those two. A change must be confirmed while the third one's disk hangs, and no finite wait tells that from a slow disk. So the proof applies.

**Cost.** Administrative changes are as slow as the median node's disk, and wait while those of most live nodes hang.

**Tests.** `RollbackEvidenceTest.oldLogListsNoStreamsIfEveryNodeSavesItsPositionSlowly` and `changesAreConfirmedWhileAMinorityCannotSaveItsPosition`.
