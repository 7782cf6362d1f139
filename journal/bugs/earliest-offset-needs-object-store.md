# A truncated topic has no earliest offset during an outage of the object store

**Open.** The request fails with a retryable error, and no answer is wrong.

**Found by** a model tester, with the Java consumer. `beginningOffsets` timed out after 40 s, and a new consumer of that topic and an untiered one received the latter's records after 15 s.

**Cause.** The start is a time. If it lies within tiered events, its offset is found by reading a slice, and the response waits for all its partitions.

**Fixed in part.** The Java client now gets its other topics after 1 s. Other clients can repeat the whole request, and would then never get a slow topic's offsets.
The offset itself exists only in the slice. Knowing it would need every move of the start, which retention makes each second, to read a slice of each segment and log the result. That was not built.

**Test.** `ListOffsetsTest.listsAStartWithinTieredEventsWithoutTheBucket` is expected to fail.
