# An abandoned HTTP scale removed a boundary that the next request had confirmed

**Found by** a model tester of the bucket and the size limits.

**Symptom.** While a follower was paused, an HTTP merge at `m` waited at the leader for a pending segment. Its client closed the connection after 1 s, and
its next request, a split at `m`, was confirmed. The follower resumed, and the merge removed the boundary. No event was lost.

**Cause.** The listener does not know its client's timeout. [It starts no attempt](late-http-scale.md) for a client that has left, but one that was in transit
or waiting at the leader stayed valid for 2 s or more.

**Fix.** An attempt carries the clock reading from which its deadline was derived, and its client still waited after that time. The leader proposes no merge if
it has proposed a manual split at that boundary since the reading, and no split after such a merge (`BoundaryChangeTimes`). It also refuses a reading from before
its leadership. It answers with a new reading, with which only a client that still waits repeats the request.

**Tests.** In `GrowthLimitsTest`: `proposesNoWaitingMergeAfterALaterSplitAtItsBoundary` and `refusesOnlyTheDelayedSplitAtTheBoundaryOfALaterMerge`.

**Cost.** `ExpiringRequest`, which no release has, has one more component. A scale takes another attempt if it overlaps an election, or an opposite change at a
boundary with the same hash.
