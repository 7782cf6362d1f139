# A salvage with an old controller log waits for disks that were replaced since

**Open.** No fix has been tried. It needs the loss of the newer directories of a majority of the voters. The entries stay in the journal, and status names what is awaited.

**Found by** a model tester of the fix of [salvage-with-old-voter-misses-events](salvage-with-old-voter-misses-events.md).

**Symptom.** Two of three stores got new disks in turn after the copy, each with a complete repair. No container recovered, and the salvage returned 0 of 1,000 events.

**Cause.** `Recovery` still requires a majority of the old list's unsealed extent to prove its end. Entries of a later epoch would prove that too.

**Test.** `OutdatedExtentsTest.recoversAfterTwoDisksWereReplacedAndRepairedInTurn` is expected to fail.
