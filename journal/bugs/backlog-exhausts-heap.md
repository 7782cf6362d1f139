# An untiered backlog exhausted the heap long before the journal was full

**Found by** a model tester of the core. With the object store down and 10,000 busy segments, a store ended with `OutOfMemoryError` after
4 minutes, with 293 MB in its journal. No append was throttled, and each restart ended the same way.

**Cause.** Only journal bytes limited the backlog, but three things grew on the heap with it:

1. Each pair of a segment and a window kept a `Run` of 180 bytes or more.
2. Each journal entry kept a `StoredEntry` of 37 bytes.
3. Tiering turned the runs into recent index entries, which only a periodic task flushed, the first time 7.5 to 30 s after a recovery. The tester's
   script showed this once the first cause was fixed.

**Fix.**

1. Closed windows beyond the newest 2 MiB of runs keep only the encoding that checkpoints already use, about 30 bytes for each run. A recovery
   restores them in that form. `BacklogMemory` sums the closed windows of a node every 100 ms, and appends get `THROTTLED` at 70%, 85% and 100% of a
   sixth of the heap, by priority. The open window does not count, since no upload would free it.
2. The journal keeps its index in arrays, at 18 bytes for each entry, and reports no greater part of its capacity as free than is free of a quarter
   of the heap. Owners pace and refuse as for a full disk. The replica still accepts the records that free it.
3. Uploads wait for an immediate flush once 32,768 entries are recent, or while as many runs are being uploaded. With over 1,024 segments,
   that limit grows, to 175,000 with the default heap. After a failed flush, uploads continue with as many entries for each `catalog.interval`,
   so that a damaged index does not stop tiering.

`appends_throttled` names both limits. No stored format has changed.

**Test.** `BacklogHeapTest` and `IndexHeapTest`.

**Cost.** A reader in a packed window scans from its segment's first entry in that window, as after a recovery. A container with over 5,000 busy
segments has fewer than 32 parallel uploads. The store's limit refuses without pacing first. A failover adds windows beyond that limit, so a
store that inherits the full backlogs of several others at once can still need a larger heap. The sizing in `docs/operations.md`, which is
calculated, needs 4 GiB of heap with more than two busy containers on each node.

**Related.** With 10,000 busy segments in one container, the flush of the index needed too much heap as well: see
[index-flush-exhausts-heap](index-flush-exhausts-heap.md). Before that fix, the default 2 GiB tiered a backlog of 1.9 million events in those segments.
