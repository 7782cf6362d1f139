# A corrupt `ends-` object blocked a key-filtered read

**Found by** a model reviewer of the fix of [other-range-expires-position](other-range-expires-position.md), and confirmed in the simulator.

**Symptom.** A key-filtered cut or group in a removed segment got neither events nor `DATA_EXPIRED`, and repeated its request.

**Cause.** `RetentionService` reports every failure of `LineageArchive.findEnds` as `UNAVAILABLE`, which clients retry.

**Fix.** A corrupt object is logged and counts as missing. The position expires, and the next scan continues without the object.

**Test.** `FilteredPositionTest.corruptAncestorEndsExpireAPosition`. `failedScanDoesNotLeaveTheAncestorEndsOfACopiedCluster` had used a corrupt object to make
the scan fail. It now delays the read beyond the scan's timeout, and still fails if the scan saves nothing, or if conflicting ends are used.
A second model developer confirmed both.

**Cost.** A position that needs the corrupt object gets `DATA_EXPIRED`, even if no selected event has expired.
