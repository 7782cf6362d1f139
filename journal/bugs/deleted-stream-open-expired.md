# Opening a reader during a deletion gave `DATA_EXPIRED` or `TIMEOUT`

**Found by** a model tester of the core. About 1% of such readers failed with the wrong code.

**Cause.** Only a running reader asked the controller why a segment was gone. The coordinator took a deleted stream for one that it did not have yet.

**Fix.** Opening a reader and creating, resetting or describing a group ask too, and they ask a quorum, since a stale layout still has the stream. The
coordinator refuses a dropped stream for good.

**Tests.** `ConcurrentDeletionTest`.

**Cost.** Without a controller quorum, `DATA_EXPIRED` is reported after the request timeout.
