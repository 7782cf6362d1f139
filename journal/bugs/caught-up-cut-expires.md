# A cut or group that had read everything failed with DATA_EXPIRED

**Found by** a model tester of tiering. After 8 epochs without events and a truncation of the events that it had read, a cut got 0 of 9 new events.

**Cause.** A new start took the latest lineage mark before its time, and the mark's ancestors were removed, with the position at their end.

**Fix.** The start takes the latest mark that an expired event follows (`RetentionManager.findStartMark`). A position in an ancestor of that mark
precedes this event, unless it has a key filter or [its ranges have advanced independently](unfiltered-cut-expires-in-empty-segment.md). No position is moved, so no event can be skipped, and existing cuts benefit. If the
measurement times out, an earlier mark is taken, which only keeps more lineage.

For a key filter whose segment is removed because events of other keys have expired, see [other-range-expires-position](other-range-expires-position.md).

**Test.** `CaughtUpPositionTest`; the seeded simulation accepts `DATA_EXPIRED` only from a read with an unread event that can have expired.
`RestoreTest.keepsAStreamThatWasTruncatedToASegmentNewerThanItsManifest` needed an event after its mark, for the start to pass it.

**Cost.** Empty segments stay until a later event expires. Each truncation of a stream with marks searches its indexes; without the object store
a request takes 1 s longer, and retention by age 30 s.
