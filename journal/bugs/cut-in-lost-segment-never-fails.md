# After a restore, a cut in a lost segment got a retryable error forever

**Found by** a model tester of restore.

**Symptom.** A read from a cut that was saved after the last manifest ended with "segmentId=2 is not active yet", as retryable.

**Cause.** A container took an unknown segment for a future one, unless an expiry had raised `createdBelowSegmentId`.

**Fix.** `RetentionState.isRemoved` counts every unknown id of an earlier generation as removed, which gives `DATA_EXPIRED`. It need not wait
for the end of the restore, since a stream is added only after its missing segments exist. `CutVerifier` refuses a container that neither the
client's view nor the stream's current layout has.

**Test.** `RestoredStateTest.cutInALostSegmentFailsPermanently`.

**Cost.** None.
