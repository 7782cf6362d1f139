# A member that paced by event time printed a taken-over segment at once

**Found by** a model tester of the clients.

**Symptom.** When the member with the older event times left, the other printed 40 s of them without a pause.

**Cause.** The fix of [paced-takeover-stalls-own-keys](paced-takeover-stalls-own-keys.md) gave a lag only to segments that are paced by append time.

**Fix.** An assigned segment gets its lag under both times. A late event still never moves the origin.

**Test.** `MemberAssignmentTest.pacesAnOlderSegmentFromItsAssignmentWithoutDelayingTheOthers`, by event time.

**Cost.** If the segment's first event is a late one, it waits out the gap to the next, as a new reader does.
