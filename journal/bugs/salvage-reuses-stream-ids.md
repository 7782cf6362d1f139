# A stream that was created during a salvage returned the events of another

**Found by** a model developer, in the simulator, while working on [salvage-misses-later-streams](salvage-misses-later-streams.md).

**Symptom.** After a declared loss with an old controller log, an untiered read of a new, empty stream returned the events of a stream that only the lost log knew, and never ended.

**Cause.** The declared loss skipped segment ids, but not stream ids, so both streams had one id in their container.

**Fix.** It also skips at least 2^19 stream ids. `StreamCatalog.isDeleted` judges only the current block of 2^19 ids, so the marks of the lost log's streams are not collected.
No record changed. A skip of 2^24, as for segments, would exceed the 23 bits that a Kafka leader epoch has for the id.

**Tests.** `OldControllerLogTest.newStreamHasNoEventsOfALaterStream` and `MetadataStateTest.declaredLossNeitherReusesNorDeletesTheStreamIdsOfTheLostLog`.

**Cost.** After a declared loss, a mark whose upload finishes after the deletion of an earlier stream stays in the bucket, and the leader lists the marked streams every 10 s, as after a deletion.
After eight such losses in one generation, new topics have [no leader epoch](stream-id-exceeds-leader-epoch.md). A declared loss in a log of an unreleased build of format 3 replays differently.
