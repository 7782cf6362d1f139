# A size limit expired events of a stream far below it

**Found by** a model tester of tiering. A limit of three times the stored size expired 2,327 of 3,000 events.

**Cause.** `SizeHistogram` counts a slice when its window is tiered. Compaction makes the slices of a slow stream up to 15 times smaller, and a
restore discards slices, but the histogram kept their first sizes.

**Fix.** The histogram only proposes times. If the stored total exceeds the limit, `SizeBoundSearch` asks the containers' indexes
(`MeasureStream`) for the size of the slices that start at or after a proposed time, and takes the latest time that leaves the limit. This
also holds for the histograms that earlier releases stored. Two other designs were rejected on paper:

- Correcting the histogram at each compaction leaves stored histograms wrong, and a compaction spans several intervals.
- Subtracting the difference between histogram and stored total repeats without end inside one compacted slice, whose size does not fall
  until all its events have expired. For the same reason a slice that straddles the time does not count.

**Test.** `RetentionLimitTest.sizeLimitAboveTheCompactedSizeExpiresNothing` and `sizeLimitBelowTheCompactedSizeKeepsAtLeastTheLimit`.

**Cost.** Two messages. A size truncation reads index pages, once without compaction and otherwise up to 13 times, so it waits for the object store.
