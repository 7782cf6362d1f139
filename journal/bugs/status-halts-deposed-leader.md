# A status request halted a controller leader that was stepping down

**Found by** CI, once, in `BenchTieringIT`: a node exited during start-up with `currentTerm: expected == 2 but computed == 3`. The log had no stack trace.
The same commit had passed before. No release has the bug, which came with the problem `voter_unavailable`.

**Cause.** `getSilentVoterIds` called Ratis's `getRoleInfoProto` on the control loop, without Ratis's lock. That call reads the leader's state, and then
asserts that the server still has its term. If a later term arrives in between, it throws, and any exception on the loop halts the node. The first
call probably has the longest interval, since it loads classes there.

**Fix.** `RaftTransport` reads the followers' response times from its own log appenders. That needs no lock and asserts nothing.

**Rejected.** Ratis's lock would close the race too, but Ratis holds it during disk syncs, which would then block the control loop.

**The same mistake elsewhere.** `pollServer` checked that the server was alive, and then read its log, which throws once it is closed. Ratis closes a server on
its own threads, after a failed write or a removal, so the node could halt instead of reopening the log. The poll now skips such a read. A model tester showed that the first version of
this fix missed a leader's failed append, which closes only the log. Commit `27b4a36d` has this race.
The other reads on the control loop and in the poll do not throw, and incoming calls turn an exception into a failed reply.

**Tests.** `RatisStateChangeTest`. Without the fix, its first test fails with the message above, and its second with a fatal error.
With a debugger that suspends the control loop, that tester also halted a real node in the same way, but not after the fix.

**Cost.** None.
