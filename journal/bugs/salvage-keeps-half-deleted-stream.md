# A salvage kept a stream that only some containers had deleted

**Found by** a model tester of the store, in the fix of [salvage-misses-later-streams](salvage-misses-later-streams.md).

**Symptom.** A power cut interrupted a deletion that the surviving log lacked. After `declare-lost`, the stream was listed, a read got `DATA_EXPIRED`, and the leader repeated the salvage forever.

**Cause.** `StreamSalvager` removed a known stream only if all its containers had deleted it.

**Fix.** One container's deletion suffices, as in a restore.

**Test.** `RollbackTest.removesAStreamThatOnlySomeContainersHaveDeleted`.

**Cost.** None.
