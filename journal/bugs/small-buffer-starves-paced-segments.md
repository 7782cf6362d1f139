# A paced reader with a small buffer starves some segments of a wide stream

**Open.** Events are late.

**Found** while fixing [http-paced-read-starves-segments](http-paced-read-starves-segments.md). The figures are from the client's simulated cluster.

**Symptom.** Each of 300 segments has one event in each second. The table counts the segments with a delivered event, 10 s into a replay at speed 1. Pacing by event time gives the same counts.

| Value | Buffer | Untiered | Tiered |
| --- | --- | --- | --- |
| 100 bytes | 64 KiB | 300 | 300 |
| 1,000 bytes | 64 KiB | 173 | 300 |
| 1,000 bytes | 1 MiB | 300 | 300 |

**Cause.** Not traced. It showed only where one event of each segment exceeds three times the buffer, which is the most that a paced reader may use. No fix was attempted.

**Test.** `PacedWideStreamTest.deliversUntieredEventsOfEverySegmentWithASmallBuffer` is expected to fail.
