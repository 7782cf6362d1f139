# Late events stalled a paced member that had not read their predecessors

**Found by** a model while fixing [late-events-stall-successor](late-events-stall-successor.md).

**Symptom.** A member that paced by event time took over a segment at a position where late events followed, and waited out the gaps between them.
A member without other segments took its origin from the first late event. No event was lost or reordered.

**Cause.** An event is late relative to the events before it, which another member had read. A group's position held no event time, so the new member
saw the same events as for a segment that is merely older, which [must be paced](paced-event-time-takeover.md).

**Fix.** In a group that selects by event time, each commit carries the greatest processed event time. The coordinator stores it with the position, passes the
greatest of the predecessors' to a successor, and sends it with each assignment. `Pacer` releases events up to that time at once, and takes no earlier origin or lag from them.
An unpaced member omits event times after the append time, since one wrong clock would otherwise make all following events late.

**Still open.** A position has no such time after a creation, reset, restore, upgrade or skip of expired segments. Until its first commit, it is paced as before.

**Failed attempt.** Append times tell late events from older ones only in part. Releasing every event that was appended after the origin's would leave all of a key-by-key import unpaced.

**Tests.** `PacedMemberTest.lateEventsDoNotDelayTheNextMember` and `pacesTheEventsThatThePreviousMemberPolledButDidNotCommit`.
`MemberAssignmentTest.lateEventsAtTheTailOfATakenOverSegmentDoNotDelayEachOther` has no coordinator, so its assignments now carry the time.
`lateEventsAtAPositionWithoutAnEventTimeDoNotDelayEachOther` has its earlier input, and is the expected failure.

**Cost.** An optional field in `Progress` and `SegmentState` of format version 3, and in `Grant`. A member keeps up to 256 event times for each segment with unprocessed events.
