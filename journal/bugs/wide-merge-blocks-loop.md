# A wide merge blocked a container's loop

**Found by** a model tester of appends. Merging 10,000 segments with 20 named writers stalled other streams for over a minute.

**Cause.** Each inherited entry copied and scanned all entries of its writer. So did a new session, and each resent event scanned them.

**Fix.** `WriterTable` adds a record's entries once for each writer. `FrozenEntry.selectUncovered` sorts them, and compares only those that overlap.
`FrozenEntryIndex` finds the entries of a resent key.

**Tests.** `SegmentTest.inheritsAndSearchesTheEntriesOfOneWriterFromManyParents`.

**Cost.** A container retains the index of the last long list that it searched. A batch still visits its writer's frozen entries once.
