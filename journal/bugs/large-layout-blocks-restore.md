# One stream with a large layout made every restore fail

**Found by** a model tester of the operator's tools.

**Symptom.** With 600 boundaries of 1,000 bytes, `restore` ended with "the command has 2208722 bytes, over the limit of 2097152", after it
had locked the old cluster out.

**Cause.** `AddRestoredStream` put a stream's start and frontier into one Raft command. A page of `ListManifestStreams` was limited to 1,000
streams, but not in bytes, so it could exceed a frame.

**Fix.** Layouts above 1 MiB reach the controller in parts (`StageLayoutPart`), which it replicates until the stream is added. The other steps
that carry a layout are sent in parts too: `RecreateSegments`, `RewindGroups` and `DiscardLineageMarks`. A page ends after 256 KiB of layouts.
Sending only the ranges' starts would merely have doubled the limit.

**Tests.** `RestoredStateTest`: `restoresALayoutThatExceedsOneCommand`, `listsTheStreamsOfAManifestInPagesOfLimitedSize`.

**Cost.** Format version 3 adds the command `StageLayout`, and a component each to `AddRestoredStream` and the controller's snapshot.
