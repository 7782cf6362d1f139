# Some removals exceed the limit of a container's change logs

**Open.** **Found by** the fixer of [change-log-grows-while-table-behind](change-log-grows-while-table-behind.md), and confirmed in unit tests. It was
not reproduced with real processes.

**Symptom.** The removal of whole segments, the deletion of a stream and the compaction for a flush log one change for each removed chunk, beyond the
limit of 102,400. The changes stay on the heap and in checkpoints and manifests until the table acknowledges them.

**Cause.** A logged removal holds back the deletion of a chunk that the table may list, so it cannot be discarded. These three do not wait for the table.

**Fixes that were considered.** Neither was implemented.

- Waiting for the table, as expiry does. A pending removal stops the stream's compaction, and after a restore also its measurement for retention. A table
  that exceeds its memory needs the compaction of shared slices to advance, so that wait would be a deadlock.
- Keeping the held keys in the index instead of the log. That needs a new stored format.

**Tests.** The three expected failures in `ChangeLogLimitTest`.
