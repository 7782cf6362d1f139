# A key-filtered position in two merged segments expires needlessly

**Open.** No event is skipped.

**Found by** a model tester of the fix of [other-range-expires-position](other-range-expires-position.md).

**Symptom.** A cut and a group had read a prefix in two segments to their ends. The segments merged, and eight epochs later an event of another key range expired. Both got `DATA_EXPIRED`.

**Cause.** `AncestorScan` keeps only the greatest segment id and offset for each segment of the mark, so `AncestorEnds` rejects the parent with the smaller id.

**Not tried.** Keeping the ends for each key interval, with a limit on their number. From reading, `StartResolver.resolveCut` also verifies a new group's cut without its key filter.

**Test.** `FilteredPositionTest.cutInTwoMergedSegmentsContinuesAfterAnEventOfAnotherKeyRangeHasExpired` is expected to fail.
