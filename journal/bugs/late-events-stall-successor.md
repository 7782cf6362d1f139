# Two late events at the start of a successor stalled a paced member

**Found by** a model tester of positions.

**Symptom.** A member replayed event times 0 to 8 s across a split. The successor began with events at -3600 s and -1800 s, and the member waited 30 minutes between them.

**Cause.** Since [paced-event-time-takeover](paced-event-time-takeover.md), every assigned segment takes its lag from its first event, even if that is late.

**Fix.** By event time:
- A successor's lag is at most that of a predecessor which the member has finished.
- A taken-over segment's events before the origin are late if the first was appended over a second after the origin's event. They are released as
  soon as an event from the origin on arrives behind them. Within a second, the order of two segments' appends says nothing, as in an import.
- The same mistake elsewhere: before the pace had started, a late event at the start of a segment's second batch moved the origin. Only its first event does now.

[late-events-stall-takeover](late-events-stall-takeover.md) was the remainder.

**Tests.** In `MemberAssignmentTest`: `lateEventsOfASuccessorDoNotDelayTheMemberThatReadItsPredecessor`, `successorWithALateEventKeepsTheLagOfItsPredecessor`,
`lateEventsOfATakenOverSegmentDoNotDelayTheNext` and `lateEventInASecondBatchDoesNotMoveTheOriginBeforeTheStart`. `pacesATakenOverSegmentOfAnImport` guards the earlier fix.

**Cost.** If a history was imported key by key, a taken-over segment that was imported later can count as late. Once the member has received
one of its events from the origin on, those before the origin are printed at once.
