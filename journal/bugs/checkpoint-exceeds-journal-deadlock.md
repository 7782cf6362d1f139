# Creating wide streams filled the journal permanently

**Found by** a model tester of history.

**Symptom.** After about 24 streams of 2,001 segments in a journal of 128 MiB, every append got `THROTTLED`, and every deletion timed out.

**Cause.** A journal is freed by writing a checkpoint beside the previous one, but nothing limited the state in checkpoints. A full journal also
refused the requests that remove state, and one blocked creation delayed the deletions of all streams.

**Fix.**

- The leader proposes a creation or split only if the estimated segment state of all streams fits a fifth of the journals (`GrowthAdmission`).
  The estimate follows from the catalog, so a deletion lowers it at once. It includes the start layout that a truncation copies to each container.
  Using only the journals' reservations was rejected: they lag behind concurrent requests, and include the tiering backlog.
- Groups and tables stop growing when the reservations reach a quarter of a journal. Segments, writer ids and group positions stop at a third.
- A full journal admits the deletion of streams, groups and table entries, and `ReleaseHandoff`. A checkpoint follows a large deletion.
- A deletion or truncation waits only for its own stream's activations, and for those of segments older than the ones that it removes.

**Tests.** `GrowthLimitsTest`, `StateLimitsTest`.

**Cost.** `LoadReport` has one more component. A small journal refuses some streams that it used to hold: that of the symptom admits three
of its wide streams. A restore has [its own check](restore-exceeds-journal.md).
A journal that an earlier version has filled so far that no record commits needs a higher `journal.capacity`.
