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

Events of another segment's key range no longer expire a saved position: see [other-range-expires-position](other-range-expires-position.md).
Two cases remain, for which a fix is possible and was not attempted:

- A position is moved only when a reader opens or a member joins. One that runs, but is paused or disconnected from before a scale until the removal, fails.
  Its cut then works, as does a new join (`pausedReaderContinuesAfterAnEventOfAnotherKeyRangeHasExpired`). A truncation that commits while a reader opens can do the same.
- `group reset --cut` verifies the cut for all keys, also if the group has members and so keeps its filter. The coordinator would have to refuse the moved cut
  if they have left meanwhile (`groupWithAFilteredMemberIsResetToACutAfterAnEventOfAnotherKeyRangeHasExpired`).

**Groups.** The proof covers a group that has had no member since its creation, or since a reset without members: its next member can bring any
filter. It does not cover other groups, since the coordinator stores the filter and refuses another one.

**Failed attempt for groups.** Before each new start, the controller's node joined every idle filtered group as a member, with the stored filter,
manual commits and the new start as its end time. It polled once, for up to 5 s, and left, which saved the positions after the excluded events.
`groupContinuesAfterAnExcludedEventTimeHasExpired` and the guards against a skip passed. It was reverted for two failures:

- A truncation must take effect without the object store, so the read timed out and the group expired as before
  (`groupContinuesAfterAnExcludedKeyHasExpiredDuringAnObjectStoreOutage`). Any read that outlasts the timeout would end the same way.
- A reset of an idle group during the truncation kept the filter, because of that member, and the next unfiltered member was refused.

A request of its own in place of the membership would avoid the second. The first needs reads of expired slices after the truncation, and deletions
that wait for every filtered group. That is possible, and not built.

A second look, on paper only, found no smaller fix. The coordinator has the filter, but the keys and event times are in the slices of other containers.
The index has event-time ranges of whole slices, which also cover events that the group has read, and it is in the object store too.

**Rejected, on paper.**

- Continuing at the stream's start skips the selected event of the first history.
- Reading expired slices before their deletion postpones the failure by `catalog.deletion-delay`.
- The union of the expired event-time ranges would be safe, and help a filter outside all of them. It needs new state in checkpoints and manifests, and
  a reader that accepts a gap. It does not help a key filter, or if an expired event that was already read matches the event times.
- Keeping sealed segments until an event of every key range has expired would keep them forever in a stream with one idle range.

**Tests.** `FilteredPositionTest` has expected failures for an excluded key and an excluded event time, each with a cut and with a group.
`cutAndGroupFailAfterASelectedEventHasExpired` is the first history, which any fix must still pass.
