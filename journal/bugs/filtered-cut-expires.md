# A filtered reader's fresh cut failed with `DATA_EXPIRED`

**Found by** a model tester of readers. A cut that was 1.3 s old stayed at the last match of a segment, beyond the retention.

**Cause.** `CutTracker` advanced only for delivered events.

**Fix.** Each cursor has a resume position, which `getCut` and the end of a segment report behind the events before it. The cursor's offset would be
unsafe: it passes the events beyond an end time. A container skips the events before a start time silently, so an idle segment takes its position from
its tail. Group members use the same position, and save it at their end time too.

**Tests.** `ReplayTest.cutPassesUnselectedEventsOnlyWithTheSelectedOnesBeforeThem`, `cutPassesNoEventFromTheEndTimeOn`,
`cutPassesAnIdleSegmentsEventsBeforeTheStartTime` and `GroupFilterTest.savesThePositionOfItsEndTime`.

**Cost.** A follower with a start time asks for the tail once.
