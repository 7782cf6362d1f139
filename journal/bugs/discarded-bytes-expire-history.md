# The events that a restore had discarded still counted

**Found by** a model tester of the operator's tools.

**Symptom.** After a restore had discarded a successor's 300 events, `event_count` was 400 instead of 100. A size limit of twice the stored
size expired all events.

**Cause.** The discarded slices stayed in the size histogram, and the discarded segments in the totals of finished segments.

**Fix.** The expiry is fixed with [size-retention-expires-early](size-retention-expires-early.md). `SegmentsDiscarded` records the events and
bytes of the segments that it newly names, and the stream's totals subtract them.

The test found a second cause. A later restore looked for lost segments only from its own frontier on. It missed those of an earlier restore in
a container whose manifest was older than that restore, and they were never removed. It looks from the earlier frontiers on too.

**Test.** `RestoredStateTest.totalsOmitTheEventsOfDiscardedSegments`.

**Cost.** Format version 3 adds two components each to `SegmentsDiscarded` and `RetainedStream`. The totals after a restore by an earlier release stay too large.
