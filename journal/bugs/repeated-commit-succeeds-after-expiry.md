# After `MEMBER_EXPIRED`, a second `commit()` or `commitAndClose` succeeded and saved nothing

**Found by** a model, as a lead from [commit-succeeds-after-expiry](commit-succeeds-after-expiry.md). Reproduced in the simulator.

**Symptom.** A member expired with two polled events. `commit()` threw, its retry returned normally, and the group's lag stayed 2.
A `commitAndClose` after an empty poll never reported the expiry.

**Cause.** The first call, or the poll, counted the events as processed. The next call found no unprocessed event, and its empty report succeeded.

**Fix.** Until a poll returns an event, both calls compare the group's saved positions with the offsets that the expiry left uncommitted. They fail unless
the group has passed all of them. A commit that saves later events does not repeat the error, since an application that discards them on it would skip them.

**Tests.** `MemberDeliveryTest.failsEveryRetryOfACommitAfterAnExpiry` and `failsCommitsAfterEmptyPollsUntilAnotherMemberHasCommittedTheEvents`.
`commitsAPartOfTheRedeliveryAfterAnExpiry` guards against the skip.

**Cost.** One more request for each such commit. A loop that retries `commit()` without polling does not end while the member has the segments again.
