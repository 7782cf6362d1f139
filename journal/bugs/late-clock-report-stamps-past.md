# After a partition, appends were stamped in the past

**Found by** a model tester of the core. With correct clocks, events got append times up to 2.6 s before their creation, a read by time
omitted them, and nodes raised `clock_wrong`.

**Cause.** A new leader took the cluster time from the first `ReportClock`, as if that had no transit time. A retransmitted report is
seconds old. The next samples then moved every node's estimate back.

**Fix.** A delay only makes an estimate earlier. For 10 s after the takeover, `ClusterClock` raises its time to each reported estimate
before it answers, so no sample moves that estimate back. The raise stops at the leader's wall clock, so an estimate in the future and a
fast clock each have no effect alone. A confirmation of the clocks or an undone downtime ends that period.

| Rejected option | Reason |
| --- | --- |
| Wait for the leader's own estimate, or for a bounded round trip | Starting nodes would wait longer, and a restarted leader has no estimate |
| Take the greatest estimate without limits | A node that was cut off while the time ran slower would set it forward, and each report would undo the slowing |

**Remaining.** After a late report, the time still lags until the first current report or the next step to the majority's clocks. A node that
takes its first sample in that interval has the error until its next one, 0.5 s later. The raise is also too small if the new leader's clock is slow.

**Test.** `ClockFaultTest.ignoresTheDelayOfTheFirstReportToANewLeader`. `ignoresALaterReportWithAnEstimateInTheFuture` and
`ignoresTheFastClockOfANewLeader` check the limits. The case of a slow leader is an expected failure.

**Cost.** A cluster time that is ahead can start to run slower up to 10 s later, if the new leader's clock is also ahead.
