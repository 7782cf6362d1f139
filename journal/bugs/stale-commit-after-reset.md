# After a reset, `commit(event)` of an old event committed unprocessed redeliveries

**Found by** a model tester of the clients.

**Symptom.** A `manualCommit` member polled 1,000 events again after a reset, committed its last processed event from before the reset, and
was killed. The next member received none of them. Before that poll, the same commit threw `INVALID_ARGUMENT`.

**Cause.** `UnprocessedEvents` remembered an ended assignment only while it had unprocessed events, and otherwise matched by position.

**Fix.** It keeps the delivered end offset of every ended assignment, and matches all redeliveries below it by instance. Beyond 16,384
segments it evicts the lowest id, and matches every event of the segments up to that id by instance.

**Tests.** `MemberDeliveryTest.staleCommitAfterAResetDoesNotCommitTheRedelivery` and `ignoresAStaleCommitBetweenAResetAndTheRedelivery`,
and `UnprocessedEventsTest`.

**Cost.** A map entry for each ended segment, about 1.5 MB per member at most, and a weak reference for each redelivered event until it is
processed. A copy of a redelivered event commits nothing, now also if its first delivery was committed.
