# No documented action ended the wait for two failed journals

**Found by** a model tester of the fix of [salvage-with-old-voter-misses-events](salvage-with-old-voter-misses-events.md).

**Symptom.** The journals of two running nodes had failed. After `declare-lost` of a voter, no container was ready. The manual said to start those nodes, which ran, or to declare them lost, which was refused.

**Cause.** After such a declaration, the extent lists can be old, so two failed journals can be a majority of an extent that no list names. Status gave a remedy only for nodes that are down.

**Fix.** Status and the manual name the action that works: repair the disk, or stop the node and declare it lost. The wait stays, since ending it unasked could lose acknowledged entries.

**Test.** `ClusterViewTest.advisesStoppingAnAwaitedNodeWhoseJournalHasFailed`.

**Cost.** Release 2 did not wait there.
