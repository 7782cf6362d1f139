# A cut with a from time failed with `DATA_EXPIRED` although only earlier events had expired

**Found by** a model tester of the core. `read --from T0 --to T1 --save-cut`, `truncate --before T1` and `read --cut` failed if a segment had events
before T0 and after T1, but none between. The tester's model check also met a cut with a future from time whose segments were removed.

**Cause.** Such a cut had offset 0 and the time T0. Once the slices before T0 are dropped, a container cannot tell them from slices with later events.
Four places discarded a proof that they had.

| Proof | Fix |
| --- | --- |
| The first block or slice that a container selects by the time shows that all earlier offsets precede it | `SegmentCursor.skipEarlierEvents` moves there when it arrives, even if its events are beyond the reader's end |
| That position precedes every selected event | `CutTracker` takes it without waiting for unconsumed batches |
| A slice that begins before the time follows only earlier events | `TieredLookup` accepts the gap before it |
| The ancestors of a lineage mark, or of the stream's start, have only events before its time | If that is not after the from time, `CutVerifier` replaces removed segments by the mark's, for a reader or a group |

The last two also repair cuts that are already saved. For a cut that has no such proof, see [unresolved-time-cut-expires](unresolved-time-cut-expires.md).

**Rejected.** Moving to the first offset of a slice that begins before the time: a group commits that position and then forgets its time, so it
would deliver earlier events. Replacing a segment of an earlier generation: a restore may have lost it with events that the cut needs.

**Failed attempt.** With only the cursor's resume position, a reader that had consumed nothing kept offset 0, behind its first batch.

**Tests.** `TimeCutExpiryTest`, in which six cases fail without the fixes. `cutFailsAfterAnUnconsumedEventHasExpired` and
`cutFailsIfARemovedSegmentHadAnEventAfterItsFromTime` guard against a skip.

**Cost.** A cut with a from time and a removed segment takes one more request to the controller, and at most one search for a mark.
