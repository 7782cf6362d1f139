# A short page of a listing let a copy's ancestor ends skip an expired event

**Found by** a model tester of the fix of [overlapping-scans-save-conflicting-ends](overlapping-scans-save-conflicting-ends.md), with a proxy that limited the page size.

**Symptom.** Two copies of the cluster had saved ends for the same mark. With two keys in a page, 6 of 14 cuts continued past an expired event without an error.
Before that fix, it took pages of one key.

**Cause.** `LineageArchive.findEnds` took the first page for the whole listing, and so could miss the cluster's own object.

**Fix.** It lists until a page is empty.

**Test.** `LineageArchiveTest.mergesTheEndsOfAllPagesOfTheListing`. **Cost.** One more listing for each lookup, within the same timeout.
