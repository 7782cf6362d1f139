# Within a day of an outage, append times follow a backward jump of all clocks

**Open.** Nothing expires early, and the cluster time returns when the clocks do.

**Found** while fixing [backward-jump-undoes-old-downtime](backward-jump-undoes-old-downtime.md), of which it is the remainder.

**Cause.** All clocks that go back an hour after a stop of 2 hours give the same readings as the correction of clocks that were an hour fast after a stop of 1 hour.
No rule is right in both, as in [most-clocks-wrong-at-restart](most-clocks-wrong-at-restart.md). The cluster takes the jump as a correction, so events can be stamped early
until the clocks return, and status reports nothing.

The reverse holds for an hour: after a real correction, a jump of all clocks by the former error is taken as their return, and append times follow it into the future.
Its readings equal those of a backward fault that ends. `cluster confirm-clocks` after a restart or a correction rules out both.

**Partial fix.** The reverse case had no time limit. `ClockState.undoDowntime` now records its time as a step of size 0, which adds no age and survives a change of leader,
and a redo is allowed for an hour after it. That is shorter than the day for an undo, because future append times are permanent.

| Rejected option | Reason |
| --- | --- |
| Never redo | A backward jump of all clocks for a few seconds would again set the time back until `confirm-clocks` |
| Keep the time of the undo in the leader's memory | Each change of leader would renew the period |

**Cost.** Clocks that return after over an hour need `confirm-clocks`, and status says so. With 32 recorded steps, a further step can end the period early.

**Test.** `ClockFaultTest.ignoresAJumpByTheFormerErrorAnHourAfterACorrection` and `ClockStateTest.undoIsRedoableForAnHourWithAnyNumberOfEarlierSteps`.
`ClockFaultTest.ignoresABackwardJumpOfAllClocksSoonAfterADowntime` and `ignoresAJumpByTheFormerErrorSoonAfterACorrection` are expected to fail.
