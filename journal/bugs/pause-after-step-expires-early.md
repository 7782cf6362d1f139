# A pause of the only voter just after a forward step expired events early

**Found by** a model tester of the clock fixes. All clocks stepped forward by 120 s, and the only voter was paused for 30 s just after it had followed them.
The other stores stamped events with the earlier time throughout. With 45 s of retention, the youngest of those expired after 23 s.

**Cause.** `ClockState.computeAgeCutoff` assumed that every store learns a step within 5 s. A store keeps its old estimate for as long as it receives no sample.

**Fix.** A node may have used the version in a report until its next report. If a step follows that version and ended over 5 s ago, the leader commits a state in which the step ends
at the present time (`ClockState.extendSteps`). Retention by age waits for that commit. No command or stored field is new.

| Rejected option | Reason |
| --- | --- |
| A longer `PROPAGATION_MICROS` | No constant bounds a pause |
| Refuse appends without a recent sample | Appends would stop while the controller is unavailable |

**Still open.** The leader extends a step only when the late node reports again. That is too late if retention, or a truncation by age, reaches the node's events first,
and a new leader cannot detect a node that has since restarted or received its sample. The events are then early by at most the step or the node's delay, whichever is less.

**Tests.** In `ClusterClockTest`, `stepAddsNoAgeToEventsOfANodeThatLearnedItLate`, and the expected failure `stepAddsNoAgeToEventsOfANodeThatHasNotReportedSince`.

**Cost.** If a node misses a step, also by being stopped, the events until its return are kept longer, by at most the step or their retention, whichever is less.
For an assumed downtime, the day in which it can be undone starts again.
