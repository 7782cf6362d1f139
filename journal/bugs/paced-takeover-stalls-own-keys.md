# A paced member stopped its own keys when it received an older segment

**Found by** a model tester of the client's fixes. After another member left, a key at the tail paused, and stayed late by the other member's lag.

**Cause.** Since the fix of `paced-read-unpaced-history`, an older append time moved back the one origin of all segments.

**Fix.** A segment that is assigned after the pace has started, and whose first event precedes the origin, is paced from that event.
The others keep their schedule. Readers without a group are unchanged. Not moving the origin at all would print the older segment unpaced.

**Test.** `MemberAssignmentTest.pacesAnOlderSegmentFromItsAssignmentWithoutDelayingTheOthers`.

**Cost.** Such a segment is not synchronized with the member's others. Its successor does not inherit its lag: it starts without the pause before
its first event or, if that follows the member's origin, catches up with the others at once.
