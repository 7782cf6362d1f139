# One lookup took a node beyond its memory budget

**Found by** a model tester of the clients. The first lookup among 950,000 keys took a node with `memory.budget=1536MiB` to 2,015 MiB.

**First attempt.** The bounded batches of [first-lookups-exhaust-heap](first-lookups-exhaust-heap.md). On four cores, the node then rose from 959 to 1,305 MiB, and the bug counted as fixed. On 32 cores it was worse than before.

**Cause.** An allocation profile had 14.2 GiB for the lookup, and 9 GiB of that in decoding the 17 slices again after each commit. Each young collection also moved over 100 MiB to the old generation, more than the pass ever holds.
The explanation is inferred from the collector's log: the arrays of a slice's 131,072 keys, and the table of their map, exceed half of a region of 1 MiB. G1 allocates those among the old objects, and keeps all their elements alive until a marking cycle.

**Fix.** `KeyReader` decodes a slice once, into one buffer of sorted, prefix-coded keys, and clears its array. The pass takes events from that buffer between its commits.

| Build | Cores | Resident memory | The lookup |
| --- | --- | --- | --- |
| `8798e18f`, one run | 32, beside other load | 2,009 MiB | 7 s |
| Bounded batches, two runs | 32, beside other load | 2,369 and 2,642 MiB | 49 and 32 s |
| Bounded batches, one profiled run | 11, with `-XX:ActiveProcessorCount=32`, on tmpfs | 2,452 MiB | 33 s |
| One decoding, two runs, the second profiled | The same | 1,112 and 1,172 MiB | 18 and 17 s |

The node had about 1,000 MiB before each of the last three lookups. The lookup now allocates 5.2 GiB, and in the first run the heap ended at 512 MiB.

**Test.** `LatestProgressTest.firstPassDecodesASliceOnceForAllItsBatches`, which allocates 1,434 bytes for each key, and 4,414 without the fix. It replaces a test of the governor's arithmetic, which ran no lookup.

**Cost.** The first lookup is still slower than in `8798e18f`, which committed all keys at once.
