# A salvage with an old controller log overwrote a container that was added since

**Found by** a model tester of the fix of [salvage-with-old-voter-misses-events](salvage-with-old-voter-misses-events.md).

**Symptom.** A store had joined after the copy. In the salvage, three of four stores halted with two values at one index, and 0 of 1,000 events returned.

**Cause.** The declared loss skipped the epochs of the known containers only. The later one was created again at epoch 1, and fenced nobody.

**Fix.** A new container skips the same epochs as the first.

**Test.** `RollbackTest.declaredLossSkipsTheEpochsAndSegmentIdsOfTheLostLogOnce`.

**Cost.** In a cluster that has ever declared such a loss, the first start of an added container waits until each journal node runs or is declared lost.
