# A member that paced by event time printed a taken-over segment at once

**Found by** a model tester of the clients.

**Symptom.** When the member with the older event times left, the other printed 40 s of them without a pause.

**Cause.** The fix of [paced-takeover-stalls-own-keys](paced-takeover-stalls-own-keys.md) gave a lag only to segments that are paced by append time.

**Fix.** An assigned segment gets its lag under both times. A late event still never moves the origin.
A model tester of that fix found that a successor whose first event was an hour late then stalled for an hour (`late-event-stalls-successor`). So the gap to a segment's first event from the origin on is not waited out.

**Test.** `MemberAssignmentTest.pacesAnOlderSegmentFromItsAssignmentWithoutDelayingTheOthers`, by event time, and `lateFirstEventOfAnAssignedSegmentDoesNotDelayTheNext`.

**Cost.** Two late events at the start of a segment stalled it: see [late-events-stall-successor](late-events-stall-successor.md).
