# A container's change logs grew without limit while a table was behind

**Found by** a model's review of the code, and confirmed in a unit test. It was not reproduced with real processes.

**Symptom.** Each added or removed chunk left an entry on the heap and in every checkpoint and manifest, until the stream's table acknowledged it.
A table that exceeds its memory stays behind until an operator acts.

**Cause.** Only an acknowledgement shortened a `ChunkChangeLog`.

**Fix.** `ChangeLogLimit` gives a container's logs 102,400 changes. Beyond that, each log has an equal share, of at least 1,024. The oldest changes
above the share are discarded, and the table writer lists the chunks, as it already did for over 100,000 changes. Removals hold back deletions, so
they are logged again first. Once they fill half of the share, the stream's expired slices stay in the index, and its periodic compaction and merges
stop. Only existing records are used, so no format and no replay has changed.

**Test.** `ChangeLogLimitTest`.

**Cost.** A large truncation frees about 51,200 chunks in each container for each update of the table. Chunks that are tiered while merges are
stopped are never merged.

**Limit.** The removal of whole segments or of a stream, and the compaction for a flush, do not wait: restores, deletions and the table itself depend on
them. Their removals can still [exceed the share](removals-exceed-change-log-limit.md).
