# Writing a table from a long history ended the node

**Found by** a model tester of the core.

**Symptom.** Tables were enabled for a stream of 39,060 chunks. The node that wrote them ran out of its heap of 128 MiB, and no table appeared.

**Cause.** `TableUpdate` held every changed file with its statistics, 2.5 KB each, for one commit, and every stored file that a truncation could affect.
`ClusterSource` held all keys as strings, and up to 100,000 changes for each container.

**Fix.** `TableUpdate` reads one manifest at a time, and applies the changes in batches to staged snapshots. Only the last one is committed, and
a failed update deletes its manifests. A listing keeps only the number in each key. What still grows is reserved from `TableMemory`: change logs that
do not fit are replaced by a listing, and anything else fails the update with `table_behind`. [sql.md](../../docs/sql.md#memory) has the limits.

**Test.** `TableMemoryTest`. Its `writesAndTruncatesATableWhoseFilesExceedTheHeap` ran out of heap before.

**Cost.** With the default heap, a busy stream of more than about 20 million chunks cannot be listed. Each batch of up to 4,096 changes writes a manifest list
and rewrites the manifests that it touches. Manifests are searched one after another. A snapshot's `added-*` and `deleted-*` summary fields count
only its last batch. No format changed.

With a heap of 96 MiB, and so batches of under 200, a table of 30,296 chunks was ready 40 s after the start, and dropping 24,827 of them took 35 s.
