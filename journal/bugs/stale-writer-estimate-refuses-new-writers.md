# New writer ids stayed refused well below the limit on checkpoints

**Found by** a model tester of the fix of [writer-entries-fill-journal](writer-entries-fill-journal.md). In an idle cluster, new writer ids still got
`THROTTLED` with checkpoints at 72% to 87% of their limit. No event was lost.

**Cause.** Two errors of the reservation grew with the state, and nothing corrected them. `QuorumWriter` kept 9/8 of the largest request until the
request fell by a quarter. `LogTruncator` measured new writer entries only once their estimate reached an eighth of the checkpoint.

**Fix.** Both errors now have a fixed bound for each container. The rounding keeps at most 128 KiB. An estimate of over 64 KiB is replaced by a
checkpoint whenever such estimates could be all that exceeds the limit.

**Tests.** `ReplicationTest.aLargeReservationFollowsItsRequestWithinAFixedMargin` and
`CheckpointReservationTest.lowersTheReservationToTheMeasuredSizeOfNewWriterEntries`.

**Cost.** One message to each replica for each 64 KiB by which a reservation changes, and further checkpoints while writers are added at the limit.
