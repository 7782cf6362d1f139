# Status listed no problem while a corrupt index failed every read

**Found by** a model tester of the operator's tools.

**Symptom.** The index packs were overwritten with zeros. Reads failed, correctly, but `cluster status` listed no problem.

**Cause.** The fix of [damaged-chunk-status-healthy](damaged-chunk-status-healthy.md) observes only the fetches of slices.

**Fix.** `PageCache` reports a missing or corrupt page to `DamagedIndexMonitor`. That read may have used a replaced tree, so the monitor reads the same path
from the current root. It raises `chunk_damaged` until that succeeds, and tracks up to 16 pages.

**Test.** `DamagedChunkTest.reportsACorruptIndexUntilItIsRepaired`.

**Cost.** While the damage lasts, the container reads that pack again every 5 s.
