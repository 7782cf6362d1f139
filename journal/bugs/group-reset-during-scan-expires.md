# A filtered group that is reset during its scan expires with excluded events

**Open.** Found by a model reviewer of [the proof for cuts](filtered-position-expires.md).

**Symptom.** A truncation waits for the scan of a filtered group, and the group is reset to a cut before the new start. It then fails with `DATA_EXPIRED`, although its filter selects none of the expired events. No event is skipped.

**Cause.** The reset ends the scan in `FilteredGroupScanner`, and the events expire without another one.

No complete fix exists. The start time has moved before the scan begins, and the same reset an instant after the expiry brings a cut that the cluster has never seen, to which the proof applies. A second scan would only move that instant, and repeated resets could then delay an expiry without limit. It was not built.

**Test.** `DelayedExpiryTest.groupThatIsResetDuringItsScanPassesExcludedEvents`, which is expected to fail.
