# A prefix lookup decoded a slice for each key

**Found by** a model tester of the data lake. Of 20,000 keys in four slices, `read --latest` printed 588 to 1,984 in 15 s.

**Cause.** `TieredEventLoader` stopped at the event with which its slices reached their limit, although the following events were in the same slices. It did not consult its cache either.

**Fix.** A request works in rounds. Each takes all requested events from the slices that it reads, and caches those that do not fit in the response. Of a slice with a page index,
it fetches only the value pages of the requested keys, so the pages of a lookup share the work. Key columns, and slices without a page index, are still decoded once for each page of 1,024 keys.

**Test.** `LatestProgressTest.prefixReadsEachSliceOnceForAPageOfInterleavedKeys` counts 20 GETs, and 1,000 without the fix. The tester's case took 3.0 s in one run.
**Cost.** One tiered event takes three small GETs in two round trips, instead of one for the whole slice.
