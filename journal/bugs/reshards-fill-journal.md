# A few valid scale requests filled a small journal permanently

**Found by** a model tester of the core.

**Symptom.** Each request replaced a stream's 600 boundaries with 600 others. After seven, a journal of 128 MiB refused all appends, also after a restart.

**Cause.** Every parent stores all successors of its operation, so one request added 601 times 601 segments to the checkpoints. The admission counted only
the growth of the layout, which was none.

**Fix.** A request that would replace over eight segments with over eight others runs as two epochs: its splits, and then its merges. Their state is linear
in the request, and the splits pass the admission. Requests that were refused for their 16 MiB of successors now succeed,
unless thousands of parents would each name up to eight successors with long boundaries.

Sealed segments can still accumulate while the index cannot be flushed. A container therefore refuses splits, retryably, while a flush is due and they exceed 1/64 of its window.
The refusal starts that flush. In a first version it did not, and the tester's eighth request waited for a new owner's first periodic flush, beyond its timeout of 20 s.

**Tests.** `RequestTest.replacesManyBoundariesWithoutNamingEverySuccessorInEveryParent`,
`RequestTest.refusesAScaleInWhichThousandsOfParentsWouldEachNameAFewLongSuccessors` and
`CatalogTest.refusesSplitsWhileManySealedSegmentsWaitForTheIndex`.

**Cost.** Such a request is not atomic: if it fails between its epochs, its splits stay. The layout with both sets of boundaries must be within the limits.
