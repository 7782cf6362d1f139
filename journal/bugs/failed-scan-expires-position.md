# A failed scan during a truncation expired caught-up positions permanently

**Found by** a model developer, as a limit of [other-range-expires-position](other-range-expires-position.md), and confirmed in the simulator. No event was skipped.

**Symptom.** A cut or group had read every event of its key range. A truncation removed its segment while the object store or a container did not answer for
5 s, or 30 s for retention. The position got `DATA_EXPIRED`, also after the fault and after later truncations.

**Cause.** After one failed request, `AncestorScan` saved ends without entries, and the start took the later mark. The segments were then removed, and
with them the proof.

A slow read had the same effect when two truncations overlapped, as a client's repetition does. The faster one deleted the ends of the previous start. The slower one
then found none, but still found the segments, which stay until the next index update. It saved other ends for the same mark, and conflicting ends are ignored.

**Fix.** A failed scan saves nothing, and the start advances only in time, as after a failed save. That alone expires the events and deletes their chunks.
A scan also saves nothing if the start has passed a mark before it saves ([deposed-leader-overwrites-ends](deposed-leader-overwrites-ends.md)).

Ends without entries remain for a segment that is already removed or is not sealed, since no later scan could pass it. That occurred in none of 200 simulated restores
with random scales and truncations.

**Tests.** `UnusableAncestorEndsTest.cutContinuesAfterATruncationWhoseScanHasTimedOut`, `FailedAncestorScanTest`, and
`RandomFilteredPositionTest.faultDuringTheScanExpiresNoPositionAndSkipsNoEvent`.
`FilteredPositionTest.failedScanDoesNotLeaveTheAncestorEndsOfACopiedCluster` now ends its fault before it reads, because the cut needs the ends that the fault delays.
It reads again after the start has passed the copy's mark.

**Cost.** The index entries and marks of the kept segments stay until a later event expires with a successful scan, as they do after an outage of the object store.
While the fault lasts, each step that expires an event scans up to the failing request, and waits for its timeout. Retention runs one step at a time for each limit of a stream.
A key-filtered position that needs the delayed ends gets `TIMEOUT` meanwhile, instead of `DATA_EXPIRED`.
