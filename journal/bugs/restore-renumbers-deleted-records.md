# A restore renumbered deleted records past their deletion

**Found by** model testers of topics and of recovery.

**Symptom.** After a restore that lost nothing, Kafka consumers got all 100 records that DeleteRecords had hidden.

**Cause.** A restore renumbers the events of the last 2 s, and the deletion kept its offset in the old numbering, which the new offsets exceed.

**Fix.** `RangePartition.translateDeletion` finds the deletion's append time in the new numbering, and keeps as many events of that time hidden as before. The time alone was not enough, since a whole batch shares one.
That count is exact if no earlier event is lost, so DeleteRecords flushes an ordered or hashed stream first. For a deletion of an earlier release that follows a loss, the events of that one time can be shown or hidden wrongly.

Two related mistakes: a deletion that ended in a gap had no append time, and a deletion after a restore replaced a further one of the old numbering.
Rewriting deletions during the restore was rejected: the stream is not readable until it is added, and streams that are already restored need the translation too.

**Tests.** In `RenumberedOffsetsTest`: `deletedRecordsStayDeletedAfterRestores`, `deletionThatEndsInAGapSurvivesARestore`, `deletionAfterARestoreDoesNotUndoAnEarlierOne` and `deletionSurvivesARestoreWithoutAFlush`.

**Cost.** The flush, and after a restore one search for each such deletion and listener loop.
