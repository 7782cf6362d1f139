# A split of 10,000 segments stalled containers for over 30 s

**Found by** a model fixer, who measured a suspicion about the fix of [reshards-fill-journal](reshards-fill-journal.md). No release has the bug.

**Symptom.** A stream had 30,000 segments, whose slices waited for a flush of the index. A request to split 10,000 of them timed out after 30 s,
and so long did appends to another stream wait. The test set `catalog.interval=1h`; by default, slices wait for up to 30 s.

**Cause.** The controller asks for one estimate for each segment. For each, `Catalog.checkUnindexedSegments` scanned all entries outside the index
on the container's loop. The estimates missed their 2 s, and each retry queued 10,000 more.

**Fix.** `CatalogState` keeps the total. The same split took 7.5 s, and the longest append 1.2 s, on six cores for three nodes and the client.

**Tests.** `CatalogStateTest` checks the total, and `SplitEstimateScanTest` that an estimate does not iterate over the entries.

**Cost.** None.
