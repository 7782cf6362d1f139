# A filtered cut or group fails with `DATA_EXPIRED` although only excluded events have expired

**Fixed** for groups, and [a limit](../../docs/history.md#retention) for cuts.

**Found by** a model tester of clients, as the remainder of `caught-up-cut-expires`. Of 5,036 reads under scaling and truncation, 57 with a key or
event-time filter failed although no selected event was lost. No read skipped an event.

**Cause.** A saved position is an offset. When events after it expire, their slices and index entries are deleted, so nothing tells whether
the filter would have selected one, and the container must assume so. A running reader avoids it by saving its position, which passes excluded events.

**Why no complete fix exists for cuts.**

1. Take two histories that differ only in the key, or the event time, of one expired event after the position. The filter selects it in the first.
   The read must fail there, or it skips an event silently. To continue in the second, the cluster must be able to tell the two apart.
2. The position cannot, since it was saved before the event was appended. Nor can the cluster apply the filter before the deletion: a cut is a value
   that the application keeps, and the cluster does not know which cuts exist. That a cut now names its filter does not change this.
3. So the retained state must answer for every filter. An exact key, or a range of one microsecond, asks whether one value occurred. Exact answers
   amount to the set of all expired keys and event times. It grows without bound, and is data that retention must delete.

Any bounded summary therefore has false positives, and only makes the failure less frequent. Waiting is no answer either, since the event never returns.
The same holds for a reader that is paused or slow, which is a cut in memory, for an end time, and for a group whose next member can bring any filter.
A position that must outlast excluded events has to be registered with the cluster, which is what a group is.

A model reviewer has checked this proof, with two corrections. The cluster knows a slow reader while it is connected, so the proof applies to it only because its
connection can end at any time. And a group that is created or reset [after its last scan](group-reset-during-scan-expires.md) is not scanned, so for that one expiry it is like a cut.

**Fix for the rest.** [Segments stay](../expiry.md), so events of another segment's key range expire no position, also not that of a paused reader
or of a reset to a cut. Before events expire, the controller's node reads the unprocessed ones of each group that has a filter, and the coordinator logs
the time up to which all were excluded.

**Failed attempt for groups.** Before each new start, the controller's node joined every idle filtered group as a member, with the stored filter,
manual commits and the new start as its end time. It polled once, for up to 5 s, and left, which saved the positions after the excluded events.
`groupContinuesAfterAnExcludedEventTimeHasExpired` and the guards against a skip passed. It was reverted for two failures:

- A truncation must take effect without the object store, so the read timed out and the group expired as before
  (`groupContinuesAfterAnExcludedKeyHasExpiredDuringAnObjectStoreOutage`). Any read that outlasts the timeout would end the same way.
- A reset of an idle group during the truncation kept the filter, because of that member, and the next unfiltered member was refused.

The fix uses a request of its own in place of the membership, and the expiry waits for the read.

**Rejected, on paper.**

- Continuing at the stream's start skips the selected event of the first history.
- Reading expired slices before their deletion postpones the failure by `catalog.deletion-delay`.
- The union of the expired event-time ranges would be safe, and help a filter outside all of them. It needs new state in checkpoints and manifests, and
  a reader that accepts a gap. It does not help a key filter, or if an expired event that was already read matches the event times.
- Keeping sealed segments until an event of every key range has expired would keep them forever in a stream with one idle range.

**Tests.** In `FilteredPositionTest`, `cutFailsAfterAnUnreadEventOfItsSegmentHasExpiredWhateverItsFilter` states the limit, and
`cutAndGroupFailAfterASelectedEventHasExpired` is the first history. The `groupContinuesAfter...` cases and `pausedMemberFailsOnlyIfASelectedEventHasExpired` cover groups.
