# In a paced replay, a successor waited behind another segment's later events

**Found by** a model tester of readers. An event was 22.7 s late in a replay of 20 s.

**Cause.** The delayed events held the whole buffer before the successor started.

**Fix.** A slice that is due within 1 s may exceed the buffer, by one more buffer for fetching and one for decoding, and a paced reader decodes by
time. Fetching only slices that are nearly due was rejected: before the first event there is no origin, and event times have no order.

**Tests.** `ReplayTest.pacesASuccessorWhileLaterEventsOfAnotherSegmentFillTheBuffer`.

**Cost.** A paced reader can use three times its buffer.
