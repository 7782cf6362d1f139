# A member discarded the intact events before a corrupt chunk

**Found by** a model tester of readers. A slow consumer got 2,000 of 38,000 events, and committed none.

**Cause.** A failure of the read-ahead cleared the queue at once.

**Fix.** The failure stops the reading, and is thrown by the first poll that finds the queue empty. That poll has already counted the previous one as
processed.

**Tests.** `MemberDeliveryTest.deliversAndCommitsTheEventsBeforeAMissingChunk`.

**Cost.** None.
