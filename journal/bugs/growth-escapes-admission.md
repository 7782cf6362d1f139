# Two requests grew checkpoints and the heap without a check

**Found by** a model developer, by reading.

**Symptom.** In tests, 40 filtered groups each skipped an expired segment to a start of 10,000 segments, beyond the limits of heap and checkpoints. A
scale that removed 49 long boundaries added 4,000 short ones to a journal without space.

**Cause.** `SkipExpiredSegments` lacked the checks of a group's progress past a split. `GrowthAdmission` took every scale that shortens the layout for
a merge, although each segment has a fixed size in checkpoints too.

**Fix.** A skip has the limits of progress. A scale is exempt only if it adds neither bytes nor segments.

**Tests.** `StateLimitsTest`: `refusesToSkipToAStartThatWouldExhaustTheHeap`, `delaysASkipBeyondTheCheckpointReserve`.
`GrowthLimitsTest.refusesAScaleThatAddsSegmentsWhileItShortensTheLayout`.

**Cost.** None.

**Not a cause.** A layout above 1 MiB gets no lineage mark. A restore finds its segments from the stream's start and not from marks, so it returns the same
events (`RestoredStateTest.restoresATruncatedStreamWhoseLayoutIsTooLargeForALineageMark`). Only seeks by time are longer, and old segments stay in the index.
