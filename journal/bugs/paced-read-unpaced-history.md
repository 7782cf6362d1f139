# `--speed` printed all history at once after a recent event

**Found by** a model tester of readers. 30 s of history took 0.00 s.

**Cause.** `Pacer` took its origin from the events of the first 200 ms.

**Fix.** It waits until every segment has delivered an event, has passed the oldest one, or is idle by its tail (`PaceOrigin`). It does not wait for a
segment that needs the memory of the delayed events, which would be a deadlock. An older append time then moves the origin back
(but see `paced-takeover-stalls-own-keys`). An older event time does not, since one late event would stall the replay.

**Tests.** `ReplayTest.pacesFromTheOldestEventAlthoughARecentOneArrivesFirst`.

**Cost.** A paced read does not start while one of its segments is unavailable. With an event-time filter, it first scans each segment to its first
match.
