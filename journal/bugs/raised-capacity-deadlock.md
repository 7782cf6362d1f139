# A changed capacity left the journal without space

**Found by** a model tester of the journal.

**Symptom.** An object store outage filled the journal. After `journal.capacity` went from 192 MiB to 256 MiB, free space was 0 on all nodes, and stayed
so when the object store returned.

**Cause.** The file size follows the capacity, and `FilePool` charged each old file at the new size. The replica then refused even the records that
free space. A lowered capacity had the same end if it kept the file size, and otherwise let the directory grow.

**Fix.**

- `FilePool` charges a loaded file by its length.
- A journal that starts too full may write its recovery reserve, its final reserve and the owners' checkpoints beyond what it found. That space is not
  reported as free, so appends do not take it, and it shrinks as files are freed. Keeping the old capacity instead would need a stored field, and would let
  appends fill a disk that has become too small.
- Files of another size are shortened: a full one that preallocation has extended, and a large or surplus one once the manifest has dropped it.

**Tests.** In `ChangedSettingsTest`, `aRaisedCapacityIsFreeAlthoughItsFilesAreLarger` and `aJournalBeyondItsLoweredCapacityStillTakesTheCheckpointThatFreesIt`;
`ReplicaRestartTest.releasesTheSpaceThatWasPreallocatedBehindTheFooterOfAFullFile`. The first version of the first test passed without the fix,
because its owner truncated without writing anything.

**Cost.** After such a start the directory can exceed the capacity by those reserves. Small files that are in use at a raise are preallocated only at
a later start. No format changes.
