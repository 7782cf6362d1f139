# After 1,000 late records, a search for the greatest timestamp never ended

**Found by** a model tester of topics.

**Symptom.** Each request failed after 15 s, on a partition of 5,000,000 records whose last 1,000 had old event times.

**Cause.** The lower bound came from the last 1,000 offsets, so the search read all history since their event times. Each retry started again.

**Fix.** The search samples 1,000 records at distances from the end that grow fourfold, until it sees one that was not late. A search that fails leaves its greatest record and its
next sample for the retry.

A seek by time whose first match DeleteRecords has removed scans from the start offset, and restarted in the same way. It now continues too (`retriesContinueASearchWhoseFirstMatchIsDeleted`).

**Rejected.** Scanning backwards without gaps would read a whole import, whose records are all late, although a partitioned stream can skip it by its slices' event times.

**Tests.** `RangeSearchTest.findsTheGreatestTimestampBeforeLateEventsWithoutReadingTheHistory` and `retriesContinueASearchForTheGreatestTimestamp`. With a slow bucket alone, the second
passed without the fix, because the stores' cache kept the progress. It now limits the listener's bandwidth.

**Cost.** If all records are late, one more seek for each factor of 4 in their count. If no sample has a record, as in a very sparse prefix topic, the history is still read once, over several requests.
