# Late events can stall a paced member that has not read their predecessors

**Open.** The remainder of [late-events-stall-successor](late-events-stall-successor.md), found while fixing it.

**Symptom.** A member that paces by event time takes over a segment at a position where late events follow. It waits out the gaps between them if no event
from its origin on has arrived behind them, or if the first was appended no more than a second after the origin's event. A member without other segments takes its origin
from the first late event, as a new reader does. No event is lost or reordered.

**Cause.** An event is late relative to the events before it, which another member has read. A group's position holds no event time, so the new member
sees the same events as for a segment that is merely older, which [must be paced](paced-event-time-takeover.md).

**Tried.** Append times tell the two apart only in part. Releasing every event that was appended after the origin's would leave all of a key-by-key import unpaced.
A full fix stores the greatest delivered event time with each position and passes it to successors, which changes the group's records and messages.

**Test.** `MemberAssignmentTest.lateEventsAtTheTailOfATakenOverSegmentDoNotDelayEachOther` is expected to fail.
