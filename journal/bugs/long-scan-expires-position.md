# A truncation of thousands of epochs expired caught-up, key-filtered positions

**Found by** a model developer, and confirmed in the simulator. No event was skipped.

**Cause.** `AncestorScan` had one timeout of 5 s, or 30 s for retention, but sends at least one request for each epoch. With 50 ms for each object store request,
a simulated truncation took 0.8 s for 1,000 segments of one epoch, 1.3 s for 400 epochs and 4.6 s for 2,000. After the timeout it saved no ends.

**Fix.** The timeout applies to each request. A truncation of 4,000 epochs takes 9 s, and the cut continues.

**Cost.** The start advances only after the scan. If that outlasts the client's timeout, `truncate` ends with `TIMEOUT` and takes effect later.
Each repetition of the request meanwhile starts another scan.

**Test.** `FilteredPositionTest.cutContinuesAfterAScanThatOutlastsTheTimeoutOfOneRequest`.
