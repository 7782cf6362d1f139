# A few more writer ids can take checkpoints far beyond their limit

**Open.** Nothing is lost, and small appends continue.

**Found by** a model tester of the checkpoint limit.

**Symptom.** Writers with ids of 249 characters each appended to 660 segments, in a journal of 128 MiB. From 505 to 512 writers, checkpoints grew from 90%
to 130% of their limit. An event of 8 MB was then refused until its timeout, and status listed no problem.

**Cause.** `WriterPages` ends a page after 1,024 items, in whole shards, and each page repeats its sessions. From 511 writers, a page holds two segments
instead of three, so every existing entry grows. `WriterRegistry` estimates only the new entries. `OversizedBatchGate` then finds no space beside the reservations.

**Considered.** No fix was implemented.

| Change | Why it was rejected |
| --- | --- |
| State each session once in a checkpoint | It removes the cause, but changes the stored format. |
| Reserve a whole session for every entry | It refuses writer ids far below the limit. |
| End each page at exactly 1,024 items | Pages get smaller, so an upgrade would cause the same growth in existing checkpoints. |
| Admit the large event within the reservations | The checkpoint that frees the journal might no longer fit. |

**Workaround.** Raise `journal.capacity`, or delete the stream.

**Test.** `WriterPageReservationTest.reservesTheGrowthOfACheckpointAtAPageBoundary` is expected to fail.
