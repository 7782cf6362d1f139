# A Kafka consumer never started on a wide topic with a start time

**Found by** a model tester of the clients.

**Symptom.** A new group received no record in 120 s from 3,000 partitions on a slow object store.

**Cause.** With a start time, each partition's first slice was downloaded, four at a time, and the answer waited for all. The client timed out, and its retry started again.

**Fix.** A first segment whose first append is not before the start time needs no download. The other searches share one deadline in `SearchQueue`, after which the remaining partitions get a
retryable error, so each request makes progress. A request fetches the start layout once for each topic; it did so for each partition.

**Test.** `ListOffsetsTest.listsTheStartsOfRetainedSegmentsWithoutTheBucket` and `answersEachRequestInTimeWithTheStartsThatItHasFound`.

**Cost.** None.
