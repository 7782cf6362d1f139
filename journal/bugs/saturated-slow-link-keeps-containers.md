# The busiest store keeps its containers on a slow link

**Open.** Appends are late, and none is lost.

**Found by** a model tester of the core. Release 2 has the same rule.

**Symptom.** One node's link had 48 Mbit/s before one writer sent it 4 MB/s under one key. The other nodes were idle. Appends waited 14 to 16 s for as long as the load ran, and status had no problem.

**Cause.** `WorkComparison` takes a slow store as saturated if it commits over half of the peak rate of any store. The busiest store sets that peak itself.

**Considered; not built.** Its report differs from that of an overloaded healthy store only in the rate. Moving its containers on trial would contradict
`ProbationTest.storeThatIsSlowAtItsPeakRateKeepsItsContainers`, and the promise that overload causes no probation. A least rate for saturation would only move the threshold, and would put
small machines on probation under overload. A fix needs a measurement of the link that is independent of the load.

**Test.** `ProbationTest.busiestStoreOnASlowLinkLosesItsContainers` is expected to fail.
