# A filtered group that was reset during its scan expired with excluded events

**Found by** a model reviewer of [the proof for cuts](filtered-position-expires.md).

**Symptom.** A truncation waited for the scan of a filtered group, and the group was reset to a cut before the new start. It then failed with `DATA_EXPIRED`, although its filter selected none of the expired events. No event was skipped.

**Cause.** The reset ended the scan in `FilteredGroupScanner`, and the events expired without another one.

**Fix.** After a pass that has read events, the scanner lists the groups again, and scans each that has been created or reset meanwhile. It makes at most four passes, so resets cannot delay an expiry without limit.

**Limit.** No complete fix exists. A reset after the last pass, like one an instant after the expiry, brings a cut that the cluster has not seen in time, to which the proof applies.

**Test.** `DelayedExpiryTest.groupThatIsResetDuringItsScanPassesExcludedEvents`.

**Cost.** One more listing, and one more request for each group, in an expiry that has scanned one.
