# A filtered cut or group fails with `DATA_EXPIRED` although only excluded events have expired (open)

**Found by** a model tester of clients, as the remainder of `caught-up-cut-expires`. Of 5,036 reads under scaling and truncation, 57 with a key or
event-time filter failed although no selected event was lost. No read skipped an event.

**Cause.** A saved position is an offset. When events after it expire, their slices and index entries are deleted, so nothing tells whether
the filter would have selected one, and the container must assume so. A running reader avoids it by saving its position, which passes excluded events.

**Why no complete fix exists for cuts.**

1. Take two histories that differ only in the key, or the event time, of one expired event after the position. The filter selects it in the first.
   The read must fail there, or it skips an event silently. To continue in the second, the cluster must be able to tell the two apart.
2. The position cannot, since it was saved before the event was appended. Nor can the cluster apply the filter before the deletion: it does not know
   which cuts exist, and a cut gets its filter only when it is read again.
3. So the retained state must answer for every filter. An exact key, or a range of one microsecond, asks whether one value occurred. Exact answers
   amount to the set of all expired keys and event times. It grows without bound, and is data that retention must delete.

Any bounded summary therefore has false positives, and only makes the failure less frequent.

The proof does not cover a group that has had a member, since its coordinator stores the filter. The cluster could read every expiring slice
for each idle filtered group, and advance the group before the deletion. That is not built: every deletion would wait for those reads and for each
group's coordinator.

**Rejected, on paper.**

- Continuing at the stream's start skips the selected event of the first history.
- Reading expired slices before their deletion postpones the failure by `catalog.deletion-delay`.
- Two summaries would be safe, and are not built. The union of the expired event-time ranges would help a filter outside all of them. A start for each
  key range would help a position whose segment is removed for an event of another range. Both need new stored state in checkpoints and manifests, and
  a reader that accepts a gap. Neither helps if an excluded key shares the segment, or an expired event that was already read matches the event times.
- Keeping sealed segments until an event of every key range has expired would keep them forever in a stream with one idle range.

**Tests.** `FilteredPositionTest` has an expected failure for an excluded key, an excluded event time and another key range.
`cutAndGroupFailAfterASelectedEventHasExpired` is the first history, which any fix must still pass.
