# A lookup returned an event before the start time

**Found by** the checker in [a run with power cuts](../power-cuts.md), which was then eased. In the grace period of a retention limit, a lookup
returned an event that no new reader gets.

**Cause.** Containers learn only the expiry time, and the client used the start time of a cached layout, which can be of any age.

**Fix.** A container bounds the start time from what it knows, and the client asks the controller about an event before that bound. With an age limit the bound
is half the limit ago. With a size limit, or other settings than those of the client's layout, it is the first untiered event, since no limit passes that.
The checker again compares a lookup with the start time.

**Rejected.** Asking the controller at each lookup costs a commit, and every lookup during a lost quorum. Deciding in the client misses a limit that was
set, or set and removed, after it cached the layout.

**Tests.** `LatestExpiryTest.omitsAnEventThatALimitHasPassed` and `omitsAnEventThatARemovedLimitHasPassed`.
**Cost.** The lookups of such events take one more request, and wait without a controller quorum. That was not timed.
A [truncation that still scans filtered groups](lookup-returns-event-of-pending-truncation.md) needed its own fix.
