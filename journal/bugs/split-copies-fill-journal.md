# One split copied more writer entries than the journal holds

**Found by** a model tester of the size limits.

**Symptom.** With 2,000 named writers and a journal of 128 MiB, a split at 1,400 boundaries was accepted. Then the appends of all streams were refused, and the
stream could not be deleted.

**Cause.** `SplitAdmission` compared the copies only with the heap, and `GrowthAdmission` counts no writer entries.

**Fix.** A container also estimates the encoded size of the copies. Together with those of the unfinished splits, they must fit the third of its journal that is for checkpoints.

**Test.** `WideSplitTest.refusesASplitWhoseCopiesExceedTheJournal`.

**Cost.** `SplitEstimate` has two more components. The check assumes that one journal gets all copies, which is conservative in a large cluster.
