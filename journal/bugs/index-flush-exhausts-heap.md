# One index flush held a leaf of every busy segment on the heap

**Found by** the fixer of [backlog-exhausts-heap](backlog-exhausts-heap.md), with the script of a model tester of the core. 10,000 busy segments in
one container exhausted heaps of 384 MiB and 1 GiB partway through the tiering of a backlog.

**Cause.** `TreeRewriter` loaded every changed page of an update, and kept those pages, their replacements and one pack of them all until the commit.
Each busy segment changes its own last leaf, of up to 128 entries of about 320 bytes, and with a long history its own inner page too. In a test that
changes 2,000 leaves, all 2,000 were reachable at once.

**Fix.** `TreeRewriter` loads paths in key order and stops at 256 leaves. `TreeWriter` stores that pack and continues from its root with the remaining
changes. `IndexUpdater` still commits once, with the last root and the reference counts of all packs, so a failure leaves the index unchanged.
A page that a later pack replaces counts as both added and superseded. An update still holds its changes, and one reference for each page.
No stored format and no replay has changed.

**Test.** `IndexTreeTest.holdsABoundedNumberOfLeavesWhileItRewritesAll` and `agreesWithASortedSetWhenUpdatesChangeThousandsOfLeaves`. With the limit
set to 2 leaves for one run, `CatalogTest`, `ChunkChangeLogTest`, `SimulationTest`, `BucketSafetyTest` and `RestoreTest` passed too.

**Cost.** For each further 256 leaves, an update sends one more PUT and one more GET, and writes the path to the root again. An update that fails late,
as at a leaf with both copies damaged, leaves its earlier packs to the orphan collection on each attempt.

**Rerun.** One node with 10,000 busy segments in one container and `tiering.window-age=100ms` tiered the backlog of an outage of 85 s. No heap was
exhausted, but both runs were stopped for lack of time before their end.

| Heap | Backlog | Tiered |
| --- | --- | --- |
| 384 MiB | 158 MB | 59% in 5 minutes |
| 1 GiB | 175 MB | 67% in 7.5 minutes |

After the first 30 s, tiering was about ten times slower, with pauses of 30 s. The machine was overloaded, and the cause was not determined.
An earlier run with 384 MiB showed [table-footers-exhaust-heap](table-footers-exhaust-heap.md).
