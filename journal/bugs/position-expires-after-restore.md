# A caught-up position from before a restore expires with an event of another key range (open)

**Found by** a model tester of the fixes for positions. No event is skipped.

**Symptom.** A cut or group is at its segment's end, and the cluster is restored without a loss. Its range passes 8 epochs without an event, and an event of
another range expires. The position gets a permanent `DATA_EXPIRED`.

**Cause.** `AncestorEnds.isCaughtUp` and `CutVerifier.skipAncestors` refuse every position of an earlier generation than the mark's, since the restore may have lost its segment.

**Not attempted.** A position that equals an interval's end exactly could be accepted, which would not cover one in an empty segment. A mistake there skips events
silently, and no time remained to test it against restores that lose or widen segments.

**Test.** `FilteredPositionTest.cutFromBeforeARestoreContinuesAfterAnEventOfAnotherKeyRangeHasExpired` is an expected failure.
