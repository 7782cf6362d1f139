# During a salvage, retention removed unexpired, untiered events

**Found by** a model tester of restore. A read from the start gave 0 of 100 events, whose only copy was in the journal.

**Cause.** Retention made a mark of the restored cluster the stream's start, and all segments with smaller ids were removed.

**Fix.** Containers return no such mark ([salvage-read-returns-nothing](salvage-read-returns-nothing.md)), and report nothing to retention until
they have verified the bucket, so no limit applies in a salvage. The leader also ignores a mark with a segment id that the stream has not reached.
It checks before it proposes, since a check in the state machine would also run on replay.

**Test.** `SalvageTest.retentionExpiresNothingDuringASalvage` and `truncationDuringASalvageKeepsTheLaterEvents`.

**Cost.** A container that starts during an outage of the object store takes no part in retention until the outage ends.
