# Old copies of all directories answered from their past while the only changed container recovered

**Fixed.** A wrong answer after a rollback of all data directories. Nothing was tiered or deleted.

**Found by** a model reviewer of the [proof](../stale-controller-log.md#limits) that called this a limit. Seven simulated nodes started from old copies beside a healthy bucket.
One journal was unreachable for 40 s, and the stream list lacked a created and flushed stream.

**Cause.** Each container compares only its own objects, but served after its own comparison or a timeout, and `CatalogGate` stopped waiting 15 s after the first one was ready.

**Fix.** Both timeouts are deleted. The leader announces one decision, the phase `COMPARED`: every container has compared its log, or the comparisons of every owner fail or hang.
A node that alone cannot reach the bucket loses its containers by probation, and their next owners compare them. An incomplete, corrupt or foreign bucket counts as compared, since it shows no later history.

**Cost.** After a start of all stores, one container that cannot recover stops all streams; it already stopped all tiering. An owner that cannot reach the bucket
[no longer does](restart-with-partial-bucket-access-stops-streams.md). Status names the containers.

**Tests.** `RollbackEvidenceTest`, `UnprovenCatalogTest` and `FenceRelayTest`.
