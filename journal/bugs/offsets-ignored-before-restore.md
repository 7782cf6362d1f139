# A Kafka consumer that started before the restore skipped its records

**Found by** a model tester of the Kafka listener.

**Symptom.** A consumer with `assign()` started between the new cluster's start and `restore`. It read none of its 600 unread records, and
committed the end offset over the restored one.

**Cause.** The group's table did not exist yet, so `OffsetFetch` answered "no offset" with success, and the client applied `auto.offset.reset`.

**Fix.** A container refuses to read or change a table, with a retryable error, while its view has a
[pending restore](restore-deletes-history-after-deleted-stream.md). The check is in the container, not in the listener, whose view can be older than
the container's owner. It also covers the tables of idempotent producers, which a restore would have replaced. Only the monitoring query is answered.

Native reader groups were tried and are not affected: their stream does not exist until its groups have been restored.

**Tests.** `RestoredOffsetsTest.offsetFetchWaitsForTheRestore`; for native groups, `PendingRestoreTest.groupHasItsPositionsInAStreamOfAnInterruptedRestore`.

**Cost.** Kafka groups and idempotent producers wait for the end of the restore, also on a topic that is already restored.
