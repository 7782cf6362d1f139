# First lookups exhausted the heap

**Found by** model testers of limits and of the clients. The first lookups of 21 streams with 990,000 keys each ended two nodes. One lookup among 950,000 keys took a node
with `memory.budget=1536MiB` to 2,015 MiB.

**Cause.** A pass of the key index bounded a read by stored bytes, which allowed 2 million keys, and checked its batch only afterwards. Any number of passes held such a batch until their commits.

**Fix.** A pass fetches key columns up to a share of the heap, and decodes one slice at a time into a `KeyBatch` of the same size. If the batch fills within a slice, the pass commits and
[continues in it](latest-lookup-exceeds-memory-budget.md). The passes of a container take turns, and a turn ends with a commit.

**Rejected.** One permit for the node: a fenced container's futures never complete, so it would leak, and one container that cannot commit would stop the others.
Bounding a read by its event count: a stream with few keys would read one slice at a time.

**Test.** `LatestProgressTest.firstPassCommitsTheKeysInBoundedBatches`.
**Cost.** More commits in a first pass with many keys. A first pass now stops within one batch of the limit of 1,000,000 keys; before, it could index twice as many and answer until the next slice.
