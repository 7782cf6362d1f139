# Many writers and an untiered backlog exceed a budget of 1.5 GiB

**Open.** Nothing is lost, but a container limit at the budget would end the surviving nodes. The default budget has room for the largest heap.

**Found by** a model tester of the fix of [small-blocks-exceed-memory-budget](small-blocks-exceed-memory-budget.md).

**Symptom.** Three nodes with `memory.budget=1536MiB` had 740 named writers on 9,000 segments, and a backlog of 62 million events of 10 bytes. No node exceeded 1,137 MiB.
One was killed, and the object store returned. In two runs, the others peaked at 1,683 to 2,047 MiB. Without the kill, the tiering peaked at 1,713 MiB, and without the writers too, at 1,364 MiB.

**Cause.** Deduplication state and windows have separate limits, whose sum is too large. The survivors also take over the deduplication state and windows of the failed node, which no limit may refuse. Their live heap rose to 600 MiB, and G1 keeps 40% free.
`MemoryGovernor` leaves buffers 512 MiB however large the heap is.

**Not attempted.** Limits that leave room for a takeover would refuse writers that are admitted today. A smaller share for buffers slows the tiering that frees the heap.

**Workaround.** Use the default budget.

**Test.** `MemoryGovernorTest.keepsASmallBudgetWithTheHeapOfATakeover` is expected to fail.
