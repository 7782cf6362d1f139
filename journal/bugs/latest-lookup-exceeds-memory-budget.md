# One lookup took a node beyond its memory budget

**Found by** a model tester of the clients. The first lookup among 950,000 keys took a node with `memory.budget=1536MiB` to 2,015 MiB.

The cause, the fix and the test are those of [first-lookups-exhaust-heap](first-lookups-exhaust-heap.md). In one run after the fix, the node rose from 959 to 1,305 MiB, and the lookup took 26 s.
