# A seek by time into copied history never ended

**Found by** a model tester of the Kafka listener.

**Symptom.** `offsetsForTimes` timed out on 1.2 GB of records with old timestamps.

**Cause.** The search scanned from the partition's start with 1 MiB of read-ahead, gave up after 15 s, and started again at each retry.

**Fix.** The search skips slices by their event times. That alone would miss records without an event time, whose timestamp is their append time and which no slice records. So
`FutureEventTimes.allEventsTimed` says whether a partition has none. For the other partitions, which include those of earlier formats, a search that times out saves its position, and the
retry continues there with 32 MiB of read-ahead.

**Test.** `ListOffsetsTest.skipsCopiedRecordsByTheirEventTimes` and `continuesASearchThatHasTimedOut`.

**Cost.** Format version 3 adds `allEventsTimed`.
