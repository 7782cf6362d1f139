# A compaction without shared slices kept a stream above its size limit

**Found by** an intermittent failure of `RetentionIT` in CI, which repeated on ten busy cores.

**Symptom.** A stream with a limit of 250 KB kept eight events of 100 KB, although each had been tiered in its own chunk. The bucket had one compacted chunk of 801,551 bytes.

**Cause.** A stream is [compacted before its shared slices expire](retention-skips-streamed-rows.md), and `mayHaveSharedSlices` decided that. Those bounds only narrow a search: they cover everything
in a new stream and after a recovery, and stay after the slices are gone. Only the table's writer ran that search. If the compactor's interval ended first, it merged all slices of a stream that had no shared one.
A limit frees whole slices, so it freed nothing until the stream had its limit again after the merged slice.

**Fix.** The compactor runs the search if only shared slices can make a stream due, and compacts only if it finds one. Starting a new stream with empty bounds would have left the two other cases.

**Test.** `SharedSliceExpiryTest.keepsTheSlicesOfAStreamAtItsSizeLimitIfNoneIsShared`, with and without a restart.

**Cost.** One index search before such a compaction, in place of a compaction where it finds nothing.
