# A pending restore reported streams as absent

**Found by** a model tester of recovery. Between the start of the new nodes and `restore`, librdkafka failed 11,000 to 21,500 queued records permanently, which left a gap in every key. An HTTP append got 404.

**Cause.** The controller answered `STREAM_NOT_FOUND` for a stream that only the bucket had.

**Fix.** While a restore is pending, `Leader` replaces that answer by the retryable refusal that a creation gets, for every request. `CatalogGate` was the wrong class: it cannot
tell a restored stream from an absent one. A listing still has only the streams that are restored so far, since `restore` itself needs it, also that of the previous release.

**Test.** `TopicChangeTest.streamIsNotAbsentUntilTheRestoreHasFinished`.

**Cost.** During a restore, a request for a misspelled stream waits for its timeout.
