# A salvage with an old controller log cannot read the streams that were created since

**Open.** It needs the loss of the newer directories of a majority of the voters. The read fails with an error, the entries stay in the journal, and the
restore returns all flushed events.

**Found by** a model developer, as what remains of [salvage-with-old-voter-misses-events](salvage-with-old-voter-misses-events.md).

**Cause.** Only the controller maps a name to a stream. The containers recover the later streams, but no request copies them into its catalog.

**Considered; not built.** A restore builds the catalog from the containers, but only that of a cluster without streams, in a new generation.
`ListManifestStreams` omits the streams of the current generation, and `AddRestoredStream` refuses their ids. A fix therefore needs a new request, and a change to the controller's commands.
It must also find the containers that were added after the copy, or the read would be short.

Creating the stream again does not help: it gets another id ([salvage-reuses-stream-ids](salvage-reuses-stream-ids.md)).

**Test.** `OldControllerLogTest.returnsUntieredEventsOfLaterStreams` is expected to fail.
