# A salvage omitted a stream whose creation the lost log had not finished

**Found by** a model developer, as what remained of [salvage-misses-later-streams](salvage-misses-later-streams.md).

**Symptom.** The controller's log was lost while only some containers had created a stream's first segments. The creation was never confirmed, but another client
had appended to those segments. A read failed with `STREAM_NOT_FOUND`.

**Cause.** A container's listing was the same if it had not yet created the stream, had already deleted it, or had recovered without its journal nodes.

**Fix.** The listing includes the [bound below which segments were created](salvage-keeps-half-deleted-stream.md). The salvage creates the missing segments unless a bound,
a scale or a truncation shows that the creation had finished. Its own deletions wait until then, because a container refuses to create a segment below its bound.

**Rejected.** Always creating the missing segments would revive a deleted stream, or hide a container's loss.

**What remains.** If a container has lost a majority of its journal replicas too, and nothing shows that the creation had finished, its segments return empty.
That breaks no promise: events are durable only while a majority of their copies survives, and `declare-lost` states that it loses those whose copies are gone.

**Tests.** `OldControllerLogTest.returnsTheEventsOfAStreamThatOnlyOneContainerHasCreated`; in `RollbackTest`, `salvagesAStreamThatOnlySomeContainersHaveCreated`
and `doesNotRecreateTheLostSegmentsOfAFinishedCreation`.

**Cost.** The stream can lack initial boundaries that no container had received. A partitioned one keeps all its partitions.
