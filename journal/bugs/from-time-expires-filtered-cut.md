# A key-filtered cut expired with an event before its from time

**Found by** the model test `RandomFilteredPositionTest`, with seed 55. No event was skipped.

**Symptom.** A cut had offset 0 in a segment that waited for a predecessor, and whose events all preceded the cut's from time. Later events of other key ranges
expired, and a key-filtered read got `DATA_EXPIRED`.

**Cause.** `AncestorEnds` compared only segment ids and offsets.

**Fix.** Each end also has the append time of its last event. A cut, and a new group at a cut, pass the ends before their from time.
An existing group that has not found its start time in a removed segment of its keys still expires, as `docs/history.md` allows. `LineageSeeker` leaves the time only
on a segment with an unread event at or after it, and any progress clears it, so an event in the key range of that segment has expired.

**Cost.** One more field in `AncestorEnds.Entry` and `Interval`, of the unreleased format 3.

**Test.** `FilteredPositionTest.cutContinuesAfterAnEventBeforeItsFromTimeHasExpired`, on both sides of the boundary.
