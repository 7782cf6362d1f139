# A restore gave a topic's whole history new offsets

**Found by** a model tester of suspected bugs.

**Symptom.** A topic whose partitions had once changed was restored shortly after a split. All 1,000 records got new offsets, and a group read them again.

**Cause.** For a segment that no manifest has, `FrontierSearch` assumed the oldest numbering of any ancestor, including those from before the change.

**Fix.** It assumes the oldest numbering of that segment's own parents.

**Test.** `RenumberedOffsetsTest.restoreWithMissingSuccessorsKeepsTheOffsetsFromAfterAnEarlierChange`. Its first version failed with the fix too, because its records were within 2 s of the reported time.

**Cost.** None known.
