# Tiering a backlog of tiny events exceeded `memory.budget`

**Open.** After the change below, the tester's case still peaked at 2,064 MiB, with 1,241 MiB of committed heap. So the headers were not the main cause,
and the heap is the next suspect. No test shows that remainder yet.

**Found by** a model tester of the core.

**Symptom.** A backlog had 62 million events of 10 bytes in 9,000 segments. While it was tiered, resident memory reached 1,944 to 2,011 MiB, with a budget of 1,536 MiB.

**One cause.** Windows were closed, and uploads admitted, by their records' bytes. An upload holds whole blocks, each with a header of 44 bytes, so it took up to 3.6 times its charge.

**Partial fix.** Both count the headers. A checkpoint has no count of blocks, so each event of a restored window counts as one.

**Test.** `TieringTest.theHeadersOfSmallBlocksCountTowardsAWindow`.

**Cost.** Small blocks make smaller chunks. After a failover, fewer restored windows of small events are uploaded in parallel.
