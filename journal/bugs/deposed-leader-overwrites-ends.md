# A deposed leader's ancestor scan expired caught-up positions permanently

**Found by** a model tester of the fix of [failed-scan-expires-position](failed-scan-expires-position.md). No event was skipped.

**Symptom.** The controller's leader was paused during the scan of a retention step, and its successor repeated the step. After the old leader had resumed,
the bucket had two `ends-` objects for one mark. A caught-up, key-filtered cut got `DATA_EXPIRED`, also after later truncations.

**Cause.** `AncestorScan` outlives its leadership, and compared its start with this voter's own state, which is stale on a deposed leader. The successor had
deleted the previous ends and removed the segments, so the scan saved other ends for the same mark. Conflicting ends are ignored, and the next scan inherits the gap.

**Fix.** After its last read, the scan commits a barrier and then compares the start. If it has not passed a mark, nothing that the scan has read was deleted.
Otherwise, or if the barrier fails, the scan saves nothing. A flag that is set at the end of the leadership would leave the time until the leader notices its deposition.

**Test.** `FailedAncestorScanTest.deposedLeaderSavesNoEnds`.

**Cost.** One more commit for each truncation that passes a mark. If a concurrent truncation passes an earlier mark at any time during the scan,
the segments between the two marks stay until a later event expires. The events expire and are deleted as before.
