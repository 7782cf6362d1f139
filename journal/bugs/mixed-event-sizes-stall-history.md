# Kafka consumers stalled in history with mixed event sizes

**Found by** a model tester of topics.

**Symptom.** A partition had 44 segments, with events of 100 bytes in four and of 4,000 in the others. kcat received nothing, without an error, while status was healthy.

**Cause.** The events that wait in a merge had two accounts. The merge limited them by bytes. They also counted in the budget for which decoding waits, and left it by event count, in arrival order.
Discarding large events thus freed the bytes of small ones. The budget stayed full, and the slices that the merge needed were never decoded.

**Fix.** Each byte has one account. A merge charges `MergeBudget`, and a cursor charges the read memory for exactly the events that its consumer can take. Leases carry only credit.
Merges without a reservation are now limited to half of their budget in all, since decoding no longer holds them back.

**Rejected.** Charging the merge's exact bytes to the decoding budget too. Enough merges without a reservation could still fill it.

**Test.** `MergeMemoryTest.readsSegmentsWithDifferentEventSizes`.

**Cost.** Merges hold their memory beside the 1/8 of the heap for decoded events, no longer within it. Both count towards the limit of 1/4.
