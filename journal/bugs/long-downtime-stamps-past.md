# After a downtime of over 30 days, correct clocks were ignored

**Found by** a model tester of the operator's tools.

**Symptom.** All nodes restarted after 31 days. Appends were stamped 31 days early, a read from an hour ago returned none of them, and a truncation before last week's date then deleted them.

**Cause.** `ClusterClock` took no downtime of over 30 days, and continued at its logged time.

**Fix.** The clocks of a majority that agree set a downtime of [up to two years](future-clocks-outlast-correction.md). Waiting for `confirm-clocks` was rejected, since an ordinary restart would need an operator.

**Test.** `ClockFaultTest.continuesFromAgreeingClocksAfterALongDowntime`.

**Cost.** [most-clocks-wrong-at-restart](most-clocks-wrong-at-restart.md) also covers errors of over 30 days. Nothing expires early there.
