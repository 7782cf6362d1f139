# A voter that was declared lost returns with lost entries in its snapshot

**Found by** reading, during [another fix](second-declaration-diverges-voters.md). Its test shows it on Ratis in one process; no run on separate processes has. It is open.

**Symptom.** Voters 1 and 2 are rolled back, and voter 3 is declared lost. If voter 3 then starts with a snapshot of entries that the others have lost, it keeps that state instead of theirs.

**Cause.** Raft replaces only the entries after a snapshot, since it takes a snapshot's entries for committed. A declaration can discard committed entries.

**Not built.** A voter would have to compare its snapshot's last entry with the others' history, which they may have compacted too, and then discard its log and snapshot.
A wrong decision there destroys the only current log, so it needs its own fault tests. Until then, a voter that was declared lost must start only with an empty data directory.

**Test.** `RatisConsensusTest.voterReturnsWithoutTheLostEntriesOfItsSnapshot` is expected to fail.
