# A standby with a higher term blocked every change of the voters

**Found by** a model tester of voter changes, in the 43rd change of a random run. A voter that had not received its removal suspected the dead leader,
and raised its term above the voters'. Adding it again timed out for as long as the next leader led, and so did every other change.

**Cause.** Ratis 3.3 ignores the term of a node that has not caught up, so the leader never stepped down, and the standby refused it forever.
The addition never ended either: see [timed-out-add-undoes-removal](timed-out-add-undoes-removal.md).

**Fix.** `RaftTransport` makes the leader adopt the term, with a vote request for itself that it refuses. The next leader adds the node.
A restarted voter now also reports its term in answer to a snapshot, as it did to an append.

**Rejected.** Reporting the term in the name of another follower needs one that has caught up.

**Test.** `RatisReconfigurationTest.standbyWithAHigherTermIsAdded`.

**Cost.** One election when such a node is added.
