# A commit failed with `MEMBER_EXPIRED` after an expiry that had lost no event

**Found by** a model, as a lead. Reproduced in the simulator.

**Symptom.** A member expired, got the error, and polled and committed again. It then expired with no polled event outstanding, and `commit()` threw.

**Cause.** `UncommittedRanges` keeps the range of a segment that another member has taken over. Each expiry made all such ranges a condition of
the next commits again, although a later poll had ended that condition.

**Fix.** `MemberAssignment.removeAllSegments` adds only the offsets that this expiry leaves uncommitted. A `commit(event)` for an event that the first
expiry left uncommitted still fails, as in [commit-succeeds-after-expiry](commit-succeeds-after-expiry.md).

**Test.** `MemberDeliveryTest.secondExpiryWithoutUncommittedEventsFailsNoCommit`.

**Cost.** None.
