# A cut that lacked a key range was accepted after a truncation

**Found by** a model tester of the fix of [unfiltered-cut-expires-in-empty-segment](unfiltered-cut-expires-in-empty-segment.md), which caused it. No release has the bug.

**Symptom.** A cut that was saved with a key prefix was resumed without one. That is refused, but after a merge and a truncation it succeeded, and skipped an expired event of another range.

**Cause.** Only the moved cut was checked to cover the selected keys, and the move had replaced its segment by a wider one.

**Fix.** `CutVerifier` checks the supplied cut first.

**Test.** `FilteredPositionTest.cutThatLacksAKeyRangeIsRefusedAfterItsSegmentHasMergedWithThatRange`.

**Cost.** None.
