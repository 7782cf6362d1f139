# During an interrupted restore, a Kafka consumer was told "no offset"

**Found by** a model tester who followed earlier testers' leads.

**Symptom.** `restore` was killed before it had added a topic. A consumer with `assign()` then skipped its 600 unread records.

**Cause.** The group's table was restored, but `CommittedOffsets.isCurrent` drops the offsets of a topic that does not exist.

**Fix, test and cost** are those of [offsets-ignored-before-restore](offsets-ignored-before-restore.md). The tables stay closed until
`FinishRestore`, not only until the manifests are loaded.
