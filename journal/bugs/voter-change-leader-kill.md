# The loss of the leader during `change-voters` can leave the controller without one

**Open.** Nothing is lost, and the controller continues when that leader returns.

**Found by** a model tester of the operator's tools, who killed the leader just after the voter that was being removed had written the joint
configuration. Three of four nodes ran, and after 45 s there was no leader. It took 3 and 5 attempts to hit that window of one commit.

**Cause.** Ratis 3.3 closes a voter that the new half of a joint configuration omits, at its first election timeout, and opens it again in a state
that refuses votes. The old half needs its vote. If it also has the longest log, it would have to be the candidate, which Ratis refuses.

**Considered, from Ratis's source.**

- Pausing that voter's elections keeps it voting, but not after a restart, and not when it alone has the entry.
- Adding and removing in two changes has the same window in the second.
- Truncating its uncommitted entry is unsafe, since it cannot know that the entry is uncommitted.
- Not tried yet: the transport withholds the joint entry from a removed voter until the kept ones have it, together with the first option.

**Test.** `RatisReconfigurationTest.votersElectALeaderAfterItsLossDuringAChange` is expected to fail.
