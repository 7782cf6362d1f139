# Repeated flushes of a stream with many uncompacted slices never ended

**Found by** the fixer of [uncompacted-slices-exhaust-heap](uncompacted-slices-exhaust-heap.md), with the script of a model tester of the core.
Another model tester saw flushes of small streams time out under many small tiering windows.

**Symptom.** After a backlog of about 8 million slices had been tiered, no flush with a timeout of 5 s succeeded in 10 minutes. The status reported
`table_behind`, and one node then had 801 index searches in progress.

**Cause.** A flush searched all uncompacted slices of the stream for those in shared chunks, although it had none. No search kept its result, and
each repeat of the request, every 3 s, started another, so they slowed each other down. With shared slices, each repeat added a loop to the
container's compaction queue, and the flush of another stream waited for one step of each loop. Abandoned flushes also occupied the 8 request threads of the table writer.

**Fix.** `CoalescingRunner` allows one search, one compaction loop and one table flush for each stream. Requests during a run share the next.
`SharedSliceBounds` keeps the range of windows and times that can have shared slices. Tiering widens it, and each search narrows it, also after its
request has timed out.

**Tests.** `CompactionBacklogTest` and `CoalescingRunnerTest`. The table writer's use of the runner has no test of its own.
The script has not passed yet: its one run with the fix was on an overloaded machine, and reached its time limit before the backlog was tiered.

**Cost.** A flush may wait for one earlier flush of its stream. A stream with shared slices takes 32 more bytes of heap. No format changed.

**Limits.** The first search after a recovery reads the index pages of all uncompacted slices. A flush compacts every window up to its last shared
slice, with one read for each slice, and keeps its progress. See also [flush-waits-for-later-events](flush-waits-for-later-events.md).
