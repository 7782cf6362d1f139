# Searches for shared slices exhausted the heap after an object store outage

**Found by** a model tester of the core.

**Symptom.** Nodes with 384 MiB of heap and 4,000 busy segments ended with `OutOfMemoryError` while they tiered the backlog of an outage of 200 s,
and again after a restart.

**Cause.** The table writer asks each container for a stream's slices in shared chunks. The search loaded every uncompacted slice of the stream
and filtered them afterwards. Compaction waits while tiering is behind, so that was the whole tiered backlog. Heap histograms confirmed it:
within 18 s, six searches took a node from 247,000 live slices and 119 MB to 1,171,000 and 372 MB. Each retry of a request started another search.

**Fix.** The search retains one offset for each segment. Requests that arrive during a search of the stream share the next one. They cannot share
the one in progress, which does not see the slices tiered after its start. The compaction of shared slices only checks whether one exists.
Retention had the same mistake: it listed up to a page of summaries for each segment before it added them up, and now adds them up during the search.

**Tests.** `IndexSearchHeapTest`, which counts the live objects during each search. The finder's script now tiers its backlog without
exhausting a heap, but did not pass, because of [repeated-flushes-never-end](repeated-flushes-never-end.md).

**Cost.** A request for shared slices may wait for one earlier search of its stream.
