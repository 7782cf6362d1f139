# A salvage kept a stream that only some containers had deleted

**Found by** a model tester of the store, in the fix of [salvage-misses-later-streams](salvage-misses-later-streams.md).

**Symptom.** A power cut interrupted a deletion that the surviving log lacked. After `declare-lost`, the stream was listed, a read got `DATA_EXPIRED`, and the leader repeated the salvage forever.

**Cause.** `StreamSalvager` removed a known stream only if all its containers had deleted it.

**First attempt.** One container's deletion suffices, as in a restore. The tester's case still failed: a container forgets a deleted stream once it has purged its slices.

**Fix.** A deletion also tells a container that all segments below some id were created. If a container lacks the stream although one of its segments is below
that bound, the first listing removes the stream. If the active segments have a gap, it follows the lineage to the containers that only the lost log knew.
Deletions and truncations, which raise the bounds, wait until then. A bound from after an earlier declared loss proves nothing about a segment from before it.

**Rejected.** A missing part alone proves no deletion. Its container could have lost it, and deleting the stream would then destroy the other parts.

**What remains.** The stream stays, until it is deleted again, if the purged segments predate an earlier declared loss, or only an unreadable index names them.
In both cases, the listing equals that of a container that has lost its part, and a wrong removal would destroy the other parts. The deletion was never confirmed.
`RollbackTest.removesAStreamFromBeforeAnEarlierLossThatOneContainerHasPurged` is expected to fail.

A known stream that no container lists is removed without a look at the bound. That would be wrong if all its containers had recovered empty, but the log that
knows the stream also knows their extents. In the simulator, with all journal disks wiped, they waited for those extents, with and without tiered events.

**Tests.** `OldControllerLogTest.streamThatOneContainerHasPurgedDoesNotReturn`; in `RollbackTest`, `keepsAStreamThatOneContainerHasLostAlsoInTheNextSalvage`
and those that begin with `removesAStream`. `removesAStreamThatOneContainerHasDeletedAndPurged` now delivers the deletion to its fake container, without which it modelled a loss.

**Cost.** One field in a listing, and one more request for each stream and container in a salvage. After a declared loss, containers delete and truncate
nothing until all of them exist and are listed, so a stream that reuses a deleted name appears only then.
