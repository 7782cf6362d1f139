# A partition with many segments of large events could not be read through Kafka

**Found by** a model tester of topics.

**Symptom.** Of 40 events of 8 MB in 40 segments, kcat received none.

**Cause.** A merge kept one whole event of each segment, although it needs only the append time. Those filled the budget for which the other segments' slices waited.

**Fix.** The merge [has its own account](mixed-event-sizes-stall-history.md), and discards a segment's last event too. That event's append time orders the segment, which is read again when it is first.
A discarded event counts as waiting, so the merge still asks idle segments for their watermarks.

**Test.** `MergeMemoryTest.readsSegmentsWhoseFirstEventsExceedTheMemory`, from the bucket and from the journal.

**Cost.** In such a partition, events that exceed an equal share of the budget are read twice, the second time one after another.
