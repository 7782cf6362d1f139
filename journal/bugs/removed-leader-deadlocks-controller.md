# A leader that `change-voters` removed deadlocked, and kept acting as leader

**Found by** a model tester of the core, with no fault: the leader was removed while a client listed streams. Truncations and adding the node again
timed out until it restarted, and the new leader got no clock reports.

**Cause.** Ratis 3.3 closes a removed leader while it holds the server's lock, and waits there for its client executor. A proposal in that executor
waits for the lock. Our control thread waited for that proposal, so it never announced the end of the leadership.

**Fix.** A proposal goes to the division on the control thread, so no executor holds it. A change of voters always uses an executor, so none is
submitted while another is in progress, or once the configuration omits this voter. Transferring the leadership first would not cover a leader that is elected during the change.

**Test.** `RatisReconfigurationTest.leaderThatIsRemovedAmidProposalsEndsItsLeadership`, which hung without the fix.

**Cost.** None.
