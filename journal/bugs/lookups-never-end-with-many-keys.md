# Lookups timed out for as long as a stream with many keys had load

**Found by** a model tester of limits. With 400,000 keys, 360 segments and 12,000 events/s, every lookup of a silent key failed after the first 12 s.

**Cause.** A table needs a pass of the key index that starts after its creation. An overflowed table was removed after 10 s, and a pass took longer, since it read one segment at a time.

**Fix.** A table whose update a lookup awaits is neither removed nor evicted. An overflowed table stays while it has lookups. A key outside it starts a successor, which takes over when its own update has ended.
A pass fetches 64 slices at a time, across segments. The count of partial tables is bounded, since the age no longer does that.

**Tests.** `LatestProgressTest.endsUnderLoadIfTheTableOverflowsAndIndexPassesAreSlow` and `firstLookupReadsTheSegmentsInParallel`. In one run of the tester's case, the longest gap between answers was 6 s.
**Cost.** Up to 64 concurrent GETs for each container during a pass.
**Remains.** A silent key outside the tables waits for up to two passes, and the first lookup still waits for the whole history.
