# Append times follow a majority of equally wrong clocks after a restart of all nodes

**Open.** Nothing expires early.

**Found** while fixing [one-slow-clock-sets-cluster-time](one-slow-clock-sets-cluster-time.md), whose fix causes it.

**Cause.** No process measures a downtime of the whole cluster. Two clocks that are 5 hours fast after a short stop give the same readings as one that is
5 hours slow after a stop of 5 hours, so no rule is right in both. The earlier rule was right in the first case, and lost events in the second, which
needs only one wrong clock. The fix stays, because that was worse.

Errors of up to two years are taken. Append times never decrease in a container, so after a correction they stay ahead, in new streams too, until the clocks reach them. Status does not report that.

**Test.** `ClockFaultTest.ignoresMostClocksAfterARestartOfTheWholeCluster` is expected to fail.
