# `commitAndClose` returned normally without a commit

**Found by** a model tester of clients. After another thread had closed the client, the next member received all events again.

**Cause.** It shared the shortcut of `close` for a terminated member.

**Fix.** Its first call throws the failure of a terminated member, and `CLOSED` after `close`, as `commit` does.

**Tests.** `FinalCommitTest` and `MemberDeliveryTest.failsTheFinalCommitOfATerminatedMember`.

**Cost.** None.
