# Overlapping truncations saved conflicting ends, and caught-up positions expired permanently

**Found by** a model tester of the fixes for truncations. No event is skipped.

**Symptom.** A stream has over 256 KiB of former segment boundaries. After two overlapping truncations that pass different marks, the bucket has two `ends-` objects
for one mark. A caught-up, key-filtered cut or group gets `DATA_EXPIRED`, also in a range that was never merged, and after later truncations.

**Cause.** Two valid scans for one mark can differ. The first scans from start A to mark C. During its upload another truncation passes mark B, whose entry exceeds
`MAX_INTERVAL_BYTES` and keeps only its greatest end. The retry of the first truncation scans from B, and inherits that end where the first scan kept the intervals.
`LineageArchive.findEnds` ignored both objects, for all ranges, and the next scan inherited the gap.

**Fix.** `findEnds` merges the objects (`AncestorEnds.mergeEnds`). It keeps an entry that is equal in all, and replaces differing ones by their greatest end and time.
It omits an entry that one object lacks, or whose objects disagree on the end offset of that ancestor. A position is thus caught up only if it is by every object.
The cluster's own ends are among them, so those of a [copied cluster](copy-leaves-lineage-mark.md) cannot cause a skip, and empty or corrupt ends still expire every position.
Using either object, as the tester suggested, would trust a copy's ends.

**Tests.** `FailedAncestorScanTest.cutContinuesAfterOverlappingScansHaveSavedDifferentEnds` and `AncestorEndsTest`.

**Cost.** One read for each object of the mark; more than 16 are all ignored. In a segment whose entries differ, the merged range counts, as it does beyond 256 KiB.
