# One lookup takes a node beyond its memory budget

**Open. Found by** a model tester of the clients. The first lookup among 950,000 keys took a node with `memory.budget=1536MiB` to 2,015 MiB.

**Tried.** The bounded batches of [first-lookups-exhaust-heap](first-lookups-exhaust-heap.md). On four cores, the node then rose from 959 to 1,305 MiB, and the bug counted as fixed. That was wrong:

| On 32 cores, beside other load | Resident memory | The lookup |
| --- | --- | --- |
| `8798e18f`, one run | 2,009 MiB | 7 s |
| With bounded batches, two runs | 2,369 and 2,642 MiB | 49 and 32 s |

So that fix made this case worse. It stays, because several first lookups used to end the nodes.

**Cause.** In the collector's log, the heap grows to 1,707 MiB, and young collections leave up to 1,150 MiB. The heap's limit is 2 GiB whatever the budget, and `MemoryGovernor` only shrinks it afterwards.
What fills it was not traced. The pass now has many more commits, and decodes a slice again after each.

**Test.** `MemoryGovernorTest.keepsASmallBudgetWithTheHeapOfAFirstLookup` is expected to fail. It has only the governor's arithmetic for that heap, and runs no lookup.
