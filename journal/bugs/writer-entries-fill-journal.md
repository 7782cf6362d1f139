# Writer entries from plain appends filled a small journal

**Found by** a model tester of the bucket and the size limits.

**Symptom.** With a journal of 128 MiB, several hundred named writers each appended one event to each of 1,401 segments. Then the appends of all streams
were refused although nothing was untiered, and the stream could not be deleted. No event was lost.

**Cause.** New writer ids are refused when the journal's reservations reach a third of it. A container reserved its last checkpoint and its own records since
then. Entries that event blocks create are in neither, so they counted only after the next checkpoint, which by then did not fit. A new owner also left
out the records that it had replayed.

**Fix.** `WriterRegistry` counts the encoded size of what appends add: slots, long ranges, entries of earlier sessions, digests and the batches of Kafka
producers. The reservation includes that growth and the replayed records. The count assumes that each entry repeats its session, so once the reservations
reach an eighth of the journal, a checkpoint replaces a large estimate by the measured size.

**Tests.** In `CheckpointReservationTest`: `reservesSpaceForTheWriterEntriesOfAppends`, `reservesSpaceForTheRecordsOfAnEarlierOwner` and
`lowersTheReservationToTheMeasuredSizeOfNewWriterEntries`.

**Cost.** Nothing per event; a few additions when an entry is created or changes its size. Near the limit, checkpoints are more frequent, and a new writer id can
get `THROTTLED` early, until the open windows are tiered and the next checkpoint is written.
