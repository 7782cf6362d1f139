# On a slow bucket, tiered windows freed no journal space until a writer had timed out

**Found by** `GreyFailureTest`, once the load was packed into three of six containers. **Fixed.** No acknowledged event was lost.

**Symptom.** With uploads of 30 kB/s on every node, a full journal of 32 MiB admitted almost nothing for 120 s, although the untiered bytes halved. The writer reached its delivery timeout.

**Cause.** A log is truncated only below its last checkpoint. A replica that is short of space asks for the index that frees half of its capacity, and `LogTruncator`
wrote that checkpoint only when everything below the index was tiered. Throttled appends log too few bytes for a periodic checkpoint. One container's checkpoint stayed at index 183
while its first untiered index advanced to 311, and it pinned the files that all containers share.

**Fix.** A requested checkpoint is due as soon as the first untiered index has passed the last checkpoint. Each tiered window then advances the truncation.
The final reserve is still spent only when no window remains.

**Cost.** Requested checkpoints come earlier and can be more frequent, but at most one for each tiered window. The effect on throughput was not measured.

**Test.** `GreyFailureTest.slowUploadsOfAllStoresAreReportedAndCauseNoFailover`, unchanged. Of seeds 1 to 6 at 30 kB/s, seed 1 failed before the fix, and none after it.
