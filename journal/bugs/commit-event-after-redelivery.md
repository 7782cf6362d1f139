# `commit(event)` committed nothing after a reset or an expiry

**Found by** a model tester of readers. The next member received all events again.

**Cause.** `UnprocessedEvents` matched by position, and so credited the delivery of the lost assignment.

**Fix.** It keeps a weak reference to each event that may be a redelivery, and matches those by instance. Dropping the lost deliveries would have been
simpler, but a late commit of an old event would then commit the unprocessed events of other segments that precede its redelivery.

**Tests.** `MemberDeliveryTest.commitsTheDeliveryThatReturnedTheEvent`.

**Cost.** A weak reference for each redelivered event until its commit. A copy of such an event does not commit it.
