# Overlapping truncations save conflicting ends, and caught-up positions expire permanently (open)

**Found by** a model tester of the fixes for truncations. No event is skipped.

**Symptom.** A stream has over 256 KiB of former segment boundaries. After two overlapping truncations that pass different marks, the bucket has two `ends-` objects
for one mark. A caught-up, key-filtered cut or group gets `DATA_EXPIRED`, also in a range that was never merged, and after later truncations.

**Cause.** Two valid scans for one mark can differ. The first scans from start A to mark C. During its upload another truncation passes mark B, whose entry exceeds
`MAX_INTERVAL_BYTES` and keeps only its greatest end. The retry of the first truncation scans from B, and inherits that end where the first scan kept the intervals.
`LineageArchive.findEnds` ignores both objects, for all ranges, and the next scan inherits the gap.

**Test.** `FailedAncestorScanTest.cutContinuesAfterOverlappingScansHaveSavedDifferentEnds` is an expected failure.
