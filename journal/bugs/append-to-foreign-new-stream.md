# A token appended to a new stream on which it had no right

**Found by** a model tester who followed the leads of others.

**Symptom.** A token with `--append tenant-a.` sent dictionary-packed batches for the next segment id. They were stored in 15 of 30 new streams of `tenant-b.`.

**Cause.** `Authorizer` passes a segment that the container does not know, which is safe only if the request is handled at once. A packed request
waits in `UnpackQueue`, and the segment was created meanwhile.

**Fix.** `AppendService.appendBatch` checks `Connection.hasRight` where it resolves the segment. Refusing unknown segments on arrival was
rejected: a writer of a new successor relies on `SEGMENT_NOT_READY` for that one batch, and on the notification that follows.

The other requests with ids were read again. Partition appends, groups, totals, chunk listings and flushes resolve their id in the call that
authorized it. Subscriptions and tails can wait for the index, and `AccessGuard` checks their results. `FindLineageMark` refuses an unknown stream.

**Test.** `ContainerRightsTest.refusesAQueuedBatchWhoseForeignSegmentIsCreatedMeanwhile`.

**Cost.** One more comparison with the token's prefixes for each batch on a secured cluster.
