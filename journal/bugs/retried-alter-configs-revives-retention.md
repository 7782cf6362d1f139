# A repeated AlterConfigs confirmed a retention that the bucket lacked

**Found by** a model tester of recovery. During an outage of the object store, removing `retention.ms` timed out, and its repeat succeeded. A restore then
brought back the limit of 25 s, which expired all 1,000 events. A restore also undid a confirmed DeleteRecords.

**Cause.** Three lists decided whether an answer waits for the manifests. Kafka's left out a limit that equalled the present one, which the first attempt had set.
DeleteRecords, columns, partitions and prefix topics never waited, and a DeleteRecords that raised no offset sent nothing.

**Fix.** `ConfigureStream.needsManifest` is the only list, and depends only on the request. Both shortcuts are deleted. DeleteRecords also waits for its truncation, whose failure was dropped.
The segment target, the priority and the quota still do not wait, since an operator needs them during an outage, and losing them expires nothing.

A repeated deletion of a stream still answers `STREAM_NOT_FOUND` before the bucket has the deletion. That is no confirmation, and a restore would bring the stream back, not lose one.

**Tests.** `TopicChangeTest.repeatedChangeOfTheRetentionWaitsForTheBucket`, `repeatedDeletionOfRecordsWaitsForTheBucket` and `restoreKeepsAConfirmedDeletionOfRecords`.

**Cost.** Each of these changes writes a manifest in every container of the stream; overlapping ones share it. While the object store is down, they take effect but end with a timeout. The latency was not measured.
