# Within a day of an outage, append times follow a backward jump of all clocks

**Open.** Nothing expires early, and the cluster time returns when the clocks do.

**Found** while fixing [backward-jump-undoes-old-downtime](backward-jump-undoes-old-downtime.md), of which it is the remainder.

**Cause.** All clocks that go back an hour after a stop of 2 hours give the same readings as the correction of clocks that were an hour fast after a stop of 1 hour.
No rule is right in both, as in [most-clocks-wrong-at-restart](most-clocks-wrong-at-restart.md). The cluster takes the jump as a correction, so events can be stamped early
until the clocks return, and status reports nothing.

The reverse also holds, without a time limit: after a real correction, a jump of all clocks by the former error is taken as their return, and append times follow it into the future.
`cluster confirm-clocks` after a restart or a correction rules out both.

**Test.** `ClockFaultTest.ignoresABackwardJumpOfAllClocksSoonAfterADowntime` is expected to fail.
