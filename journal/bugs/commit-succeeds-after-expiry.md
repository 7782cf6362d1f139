# After an expiry, `commit(event)` succeeded and committed nothing

**Found by** a model tester of the clients.

**Symptom.** A member polled 100 events, was paused for 13 s, and committed each. Only the first call threw, and the next member received the other 99 too.

**Cause.** An expiry failed one commit. Later reports omitted the removed segments, and their success completed the commits.

**Fix.** `UncommittedRanges` keeps the polled offsets that an expiry left unsaved. A commit whose last event is among them fails with
`MEMBER_EXPIRED` until the member has passed that offset again. This includes a `commit()` or `commitAndClose()` that covers the rest of the
poll. A commit of a redelivered event does not report the expiry a second time, since an application that discards its poll on that error would skip events.

**Tests.** `MemberDeliveryTest.failsEveryCommitOfAnEventThatAnExpiryLeftUncommitted` and `failsTheCommitOfTheRemainderOfAnExpiredPoll`.

**Cost.** A map entry for each such segment. If another member takes the segment over, retries of that `commit(event)` keep failing.

[repeated-commit-succeeds-after-expiry](repeated-commit-succeeds-after-expiry.md) was the remainder.
