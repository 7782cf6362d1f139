# Tiering a backlog of tiny events exceeded `memory.budget`

**Found by** a model tester of the core.

**Symptom.** A backlog had 62 million events of 10 bytes in 9,000 segments. While it was tiered, resident memory reached 1,944 to 2,011 MiB, with a budget of 1,536 MiB.

**Cause.** G1 grew the heap regardless of the budget. Encoding keeps 20 bytes for each block alive through several young collections, so pauses
exceeded G1's goal for their share of the time, and it doubled the heap. Only a marking cycle shrinks it, and none started.
`MemoryGovernor` takes the heap's growth from the buffers, but leaves them 512 MiB, so it could not offset a heap beyond about 540 MiB.

| Native memory tracking during the tiering | MiB |
| --- | --- |
| Committed heap | 849 |
| Of that, live | 82 |
| Direct buffers | 471 |
| The rest of the JVM | 218 |
| Resident, which leaves nothing to explain by zstd or malloc | 1,411 |

**Fix.** When the heap exceeds what the budget leaves it, `HeapShrinker` lowers `MaxHeapFreeRatio` for one concurrent cycle. It does so before the new regions are
touched. If the heap stays too large, it backs off, since each cycle cancels the mixed collections of the previous one.
With four tiering workers, the rebuilt case peaked at 1,750 MiB before, and at 1,259 and 1,284 MiB after.

**Not chosen.** An `-Xmx` derived from the budget would stop a node whose live data exceeds it. A lower `GCTimeRatio` would change the pauses under every budget.

**Failed attempt.** Windows were closed, and uploads admitted, by their records' bytes, although an upload also holds a header of 44 bytes for each block.
Both now count the headers, and each event of a restored window counts as one block. That change stays, but after it the tester's case still peaked at 2,064 MiB.

**Tests.** `MemoryGovernorTest.shrinksAMostlyEmptyHeapThatExceedsTheBudget`, `MemoryGovernorTest.doesNotCollectContinuouslyIfLiveDataExceedsTheBudget` and
`TieringTest.theHeadersOfSmallBlocksCountTowardsAWindow`.

**Cost.** With a budget of 1,536 MiB, the tiering had a cycle about every 2 s, with two pauses of 13 to 52 ms. A loop that only allocates was 4 to 21% slower.
The default budget has room for the largest heap, so it starts no cycle. Small blocks make smaller chunks, and after a failover, fewer restored windows of small
events are uploaded in parallel.

**Limit.** The heap keeps 40% free, so over about 0.45 GiB of live data can still exceed a budget of 1.5 GiB when buffers are full. The limits on deduplication state,
untiered windows and journal entries allow more than that together. [A failover has shown it](failover-exceeds-memory-budget.md).
