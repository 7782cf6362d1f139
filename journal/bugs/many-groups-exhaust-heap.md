# Several hundred groups on a stream of 10,000 partitions exhausted the heap

**Found by** a model tester of earlier leads.

**Symptom.** After 457 to 765 groups, each owner of the container paused for garbage collection or ran out of memory. Other streams stalled for minutes.

**Cause.** Groups were limited by count, but each holds a position for every segment, in the heap and in every checkpoint.

**Fix.** `GroupCatalog` tracks the size of its groups, and `GroupMemory` limits their total on a node. A creation or reset beyond a fifth of the heap is
refused, and one stream cannot take all of that. A commit that follows a split is refused beyond two fifths. Recovery refuses nothing.
Sharing `SegmentInfo` between groups would only have moved the threshold, since checkpoints would still repeat every position.

**Tests.** `StateLimitsTest`: `refusesGroupsBeyondTheHeapLimitUntilOneIsDeleted`, `failsTheMemberWhoseProgressPastASplitWouldExhaustTheHeap`.

**Cost.** With the default heap, a stream has 1,024 groups only up to about 850 segments, and about 85 groups with 10,000.
