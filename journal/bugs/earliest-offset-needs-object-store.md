# A truncated topic has no earliest offset during an outage of the object store

**Open.** The request fails with a retryable error, and no answer is wrong.

**Found by** a model tester, with the Java consumer. `beginningOffsets` timed out after 40 s, and a new consumer of that topic and an untiered one received the latter's records after 15 s.

**Cause.** The start is a time. If it lies within tiered events, its offset is found by reading a slice, and the response waits for all its partitions.

**Fixed in part.** The Java client now gets its other topics after 1 s. Other clients can repeat the whole request, and would then never get a slow topic's offsets.
The offset itself exists only in the slice. Knowing it would need every move of the start, which retention makes each second, to read a slice of each segment and log the result. That was not built.

| Option | Outcome |
| --- | --- |
| Cache the offset in the listener or the container | It is lost at a failover, and a limit by age keeps moving the start during the outage. The slice's index page is in the bucket too |
| Answer with the slice's first offset, and skip the expired events at the fetch | A consumer at an expired offset would then skip events without an error |
| Record each partition's offset as a `Topic.Deletion` at a truncation | Covers neither retention, nor more than 1,024 partitions, nor a renumbering |
| Log the offsets in the controller at each truncation and once in each grace period, and answer only with those | Complete, but not built. It needs a new stored field, a slice read for each segment of every stream before its events expire, and invalidation by a restore or a change of the partitions |

**Test.** `ListOffsetsTest.listsAStartWithinTieredEventsWithoutTheBucket` is expected to fail.
