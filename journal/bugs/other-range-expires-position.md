# A key-filtered cut or group expired with an event of another key range

**Found by** a model tester of clients, as a part of [filtered-position-expires](filtered-position-expires.md).

**Symptom.** A position had read every event of its key range. The stream scaled, an event of another range expired, and the position got `DATA_EXPIRED`.

**Cause.** A new start removes the ancestors of its lineage mark in all key ranges. With them went the proof that the position was at its segment's
end, and that the segments after it were empty.

**Fix.** Before the start takes a later mark, `AncestorScan` asks for the tails of the segments to be removed. For each [key interval](merged-range-expires-position.md) of the mark it saves
the greatest segment id and end offset of the events in overlapping ancestors, merged with those of the previous start (`AncestorEnds`).
A position at or after them, for all segments of its keys, moves to offset 0 of these, where the containers check expiry as usual.
`CutVerifier` moves a cut. For a group, a member asks the coordinator before it joins, which requires that the group has stored the same keys.

The position still expires without that proof: if an earlier release removed the segment, or the start has passed a restore
that followed the position. `group describe` fails until a member has joined.

A first version took the mark but saved nothing after a failed scan, so the ends of a [copied cluster](copy-leaves-lineage-mark.md) could make a cut skip an event.
The start now takes a mark only after a save, even of [empty ends](failed-scan-expires-position.md), and conflicting ends are ignored. Their keys have a hash, since objects are never overwritten. If no save succeeds, the start advances only in time, and keeps its segments.
A scan that fails because a concurrent truncation has removed its segments saves nothing (`scanThatAConcurrentTruncationAbortsKeepsItsAncestorEnds`).

**Tests.** In `FilteredPositionTest`, `cutInASealedSegmentContinuesAfterAnEventOfAnotherKeyRangeHasExpired`, `keyFilterContinuesAfterEachTruncationOfAnotherKeyRange`
and `keepsOnlyTheAncestorEndsOfTheStart`. `keyFilterFailsIfARemovedPositionPrecedesASelectedEvent`, `failedScanDoesNotLeaveTheAncestorEndsOfACopiedCluster` and `memberWithAKeyFilterDoesNotMoveAnUnfilteredGroup`
guard against a skip. `RetentionIT` counts the new object apart from the marks.

**Cost.** Four new messages, and one object under `lineage/` for each stream whose start has passed a mark. The [scan](long-scan-expires-position.md) and the save delay such a truncation, by
at most 5 s for each request, or 30 s for retention. A key-filtered position in a removed segment needs the object store, and ends with `TIMEOUT` without it.
