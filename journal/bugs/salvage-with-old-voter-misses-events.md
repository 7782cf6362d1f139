# A salvage with an old controller log missed the events of later extents

**Found by** a model tester of the operator's tools. The only voter started from an old copy, and `declare-lost` made it lead. All nodes had restarted once
since the copy. `read --untiered` returned 0 of 1,000 acknowledged events from three intact replicas. After a rolling restart, no container recovered.

**Cause.** The extent lists and owner epochs are in the controller's log. `Recovery` read only the listed extents, and the old log granted epochs that
were already used. In the simulator, an owner then wrote a second value at one index of a replica.

**Fix.** Both cases now return 1,000 of 1,000 events on real processes.

- A declared loss skips 2^24 owner epochs, view versions and segment ids. No record changed: an owner sees the gap between its epoch and its list.
- Such an owner fences every journal node that is not declared lost, and `ExtentRebuilder` derives the extents. An inventory does not say where an epoch was
  sealed, but the next owner's first index does. At a gap the owner waits, and status names the index.
- Any recovery does the same if a replica has an epoch that the list lacks, as after a rollback that the guard missed. If that is its own epoch, it waits for a restart.
- `UntieredReader` also asks the containers of successors that the layout lacks. With the other changes alone, it returned a short result after a scale.
- A voter forgets a declaration once another leads. Otherwise its election, days later, would have accepted a loss again, and now also skipped epochs.

A model tester of the fix found that one running node with a failed journal then blocked an ordinary `declare-lost` (`failed-journal-blocks-declared-loss`). Failed journals are awaited only if they
could be a majority. That tester also found that a declared loss in a log of an unreleased build of format 3 replays differently. No release has that record, so it stays.

**Rejected.** Skipping epochs alone finds no later extent. Skipping them only when a node proves a rollback would spare the wait below, but that node can be down.

**What remains.** [salvage-waits-for-corrupt-first-entry](salvage-waits-for-corrupt-first-entry.md) and [salvage-waits-for-replaced-disks](salvage-waits-for-replaced-disks.md). The owner cannot know that its last entries are missing if a majority of an
unlisted extent is wiped, is declared lost (with at most a minority of failed disks), or joined after the copy and does not run. A second salvage from the same copy gets the same epochs, and its containers do not start.

**Tests.** `OutdatedExtentsTest`, `OldControllerLogTest`, `RollbackTest.declaredLossSkipsTheEpochsAndSegmentIdsOfTheLostLogOnce`.

**Cost.** After `declare-lost` of a voter while there is no leader, every container recovers once, and waits until each journal node runs or is declared lost.
`read --untiered` sends one more request to each container of the latest segments. Other recoveries send the same messages as before.
