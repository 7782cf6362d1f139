# One refused call sent a client's other calls away from the leader

**Found by** a model developer, from a lead, in the simulator.

**Symptom.** While the leader refused one call retryably, other calls of that client waited for a paused follower. A call could also ask one cut-off voter twice
and accept its stale layout, although the leader was reachable.

**Cause.** All calls of a `ControllerClient` shared one target, which each failure advanced. A call takes a second leaderless answer from one voter as proof that it has asked all.

**Fix.** Each call has its own target. Only the first target is shared, and a refusal does not change that.

**Tests.** `ControllerClientTest.refusalOfOneCallDoesNotSendOthersAwayFromTheLeader` and `asksEveryVoterBeforeItAcceptsALeaderlessLayoutWhileOtherCallsFail`.

**Cost.** After a failover, each pending call finds the new leader by itself.
