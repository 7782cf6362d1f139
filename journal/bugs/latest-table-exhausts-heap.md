# With a large memory budget, lookups exhausted the heap

**Found by** a model tester of the core. With `memory.budget=96GiB`, one lookup a second and 200 KB events of distinct keys ended a node with `OutOfMemoryError`.

**Cause.** The tables of recent events were sized from `ContainerBudget.getMemoryBytes`, a share of direct memory, but are on the heap of 2 GiB.
So were the caches of tiered events, index pages and fingerprints.

**Fix.** All four use `ContainerBudget.getHeapBytes`, which the heap's size caps. Tables that may not be evicted shrink to a fair share of their limit.

**Test.** `ContainerHeapTest`.
**Cost.** Above a budget of twice the heap, those caches no longer grow. The default is unchanged.
