# A caught-up cut expired while the containers were removing its segments

**Found by** a model tester of the clients. No event was skipped.

**Symptom.** For up to `catalog.interval` after a truncation, a key-filtered cut at its segment's end got `DATA_EXPIRED`. Before and after that period it worked.
So did a new group at that cut, and an unfiltered cut whose from time followed the expired events.

**Cause.** Each container removes segments at its own next index update. `CutVerifier` moved a cut only after a container had refused one of its segments.
If those still existed and a successor did not, the reader failed at the successor.

**Fix.** A cut with a key filter or a from time is also compared with the controller's start, and a segment that precedes the start counts as removed.
The moved cut is compared again, so a reader never starts from one that was moved only in part.

**Cost.** One more controller request for such a cut. One that cannot be moved now expires at the truncation instead of the removal, and one that can
needs the object store from then on.

**Tests.** In `FilteredPositionTest`, the three whose names end in `WhileOnlyTheSuccessorsOfItsSegmentAreRemoved`.
`cutAndNewGroupFailWhileOnlyASuccessorWithASelectedEventIsRemoved` guards against a skip.

A position is moved only when its reader opens: see [filtered-position-expires](filtered-position-expires.md).
