# The loss of the leader during `change-voters` left the controller without one

**Found by** a model tester of the operator's tools, who killed the leader just after the voter that was being removed had written the joint
configuration. Three of four nodes ran, and after 45 s there was no leader. It took 3 and 5 attempts to hit that window of one commit.

**Cause and fix.** Ratis 3.3 departs from Raft in three ways, each of which can leave a running majority without a leader.

| Ratis | Fix | Why it is safe |
| --- | --- | --- |
| A voter that is being removed cannot stand, and blocks the others if its log is the longest. | `RaftTransport` sends it only entries that a majority of the new voters has. A leader steps down before its own removal, and does not stand for 2 s. | Both only delay messages. |
| A server that is not in both halves of its configuration opens in a state that neither votes nor stands. | `RaftCallHandler` answers its pre-votes, and activates it with a heartbeat: a removed voter for a vote, an added one at once. | The heartbeat changes no term, entry or commit index, and Ratis decides the vote. |
| A voter refuses a candidate that its own, older configuration omits. This needs no narrow window: it suffices that it was down during the change. | If the candidate's log is longer, Ratis records the vote for another voter. | `VoterRecovery` refuses every further vote in that term. |

Real processes exposed two more bugs once the elections succeeded: [truncation-forgets-voter-change](truncation-forgets-voter-change.md) and
[joint-election-skips-old-majority](joint-election-skips-old-majority.md). With all fixed, 14 kills of the leader during a replacement each gave a new
leader within 1.2 s, and each command succeeded.

**Failed or rejected.**

- Pausing the removed voter's elections keeps it voting, but not after a restart.
- Truncating its uncommitted entry is unsafe, since it cannot know that the entry is uncommitted.
- Stepping down without the 2 s never ended: the former leader always timed out first, and was elected again.

**Tests.** `RatisJointElectionTest`, and in `RatisReconfigurationTest` `votersElectALeaderAfterItsLossDuringAChange` and `leaderStepsDownInsteadOfStartingItsOwnRemoval`.

**Cost.** A removal takes up to 25 ms longer. The removed voter often never receives the change, and then sends pre-votes, which the others refuse.
