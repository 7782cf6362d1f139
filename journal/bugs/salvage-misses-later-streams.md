# A salvage with an old controller log could not read the streams that were created since

**Found by** a model developer, as what remained of [salvage-with-old-voter-misses-events](salvage-with-old-voter-misses-events.md).

**Symptom.** After `declare-lost` let an old log lead, a read of a later stream failed with `STREAM_NOT_FOUND`, although its events were in the journal.
Streams that the old log knew were outdated too. Deleted ones were listed, `read --untiered` of a scaled one needed the index, and a new scale
gave a sealed segment other successors, after which that read hung.

**Cause.** Only the controller maps a name to a stream and its latest segments, and nothing copied them from the containers.

**Fix.** A declared loss commits `BeginSalvage`, and `StreamSalvager` then lists all containers.

- It adds the streams whose ids only the lost log can have used. Each id is added once, so a later deletion is final.
- It removes a known stream that no container has or that one has deleted, and adopts later settings and truncations.
- Once every container that a journal replica knows exists, it takes each layout from the unfinished segments, which needs no object, and completes interrupted
  splits and merges. Until then, readers follow the lineage and fail at a missing container.
- Until the listing ends, listings, creations, [changes](salvage-reverts-confirmed-changes.md) and unknown names get `UNAVAILABLE`. So does a scale until its stream's layout is known.
- A container that is added later is listed too.

**Rejected.** `ListManifestStreams` and `AddRestoredStream` serve only a new generation. Creating the stream again gives it [another id](salvage-reuses-stream-ids.md).
A walk along the lineage needs the index, which the restored cluster [deletes](salvage-needs-deleted-index.md). Adding missing containers unasked could recover them
as empty before their journal nodes have started.

**What remains.** A container whose replicas are all on nodes that joined after the copy and do not run is not noticed.

**Tests.** `OldControllerLogTest`, `RollbackTest`, `MetadataStateTest.salvageAddsAStreamOnceAlsoAcrossSnapshots`.

**Cost.** Four commands and a snapshot field in format 3, and three requests between nodes. Without a declared loss, none is sent. After one, a container that never recovers
blocks listings, creations and scales. As in a restore, the manual boundaries of lost scales become automatic ones. Salvaged segments merge automatically only under the next leader.
