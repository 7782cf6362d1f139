# A timed-out scale removed a boundary that a later request had confirmed

**Found by** a model tester of the size limits.

**Symptom.** While a follower was paused, a Java client's scale that merged at `m` timed out. Its next request, a split at `m`, was confirmed. The follower resumed,
and the first request removed the boundary. No event was lost.

**Cause.** The controller compared a request's deadline only on arrival. A scale then waits for pending segments, and for the estimates of the parents' containers.

**Fix.** The leader checks the deadline again just before it proposes a scale. A client that still waits repeats the request with a later deadline.

**Test.** `GrowthLimitsTest.proposesNoScaleWhoseDeadlinePassesWhileItWaits`. **Cost.** None.
