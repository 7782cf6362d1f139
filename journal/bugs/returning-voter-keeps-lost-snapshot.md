# A voter that was declared lost returned with lost entries in its snapshot

**Found by** reading, during [another fix](second-declaration-diverges-voters.md). Its test shows it on Ratis in one process; no run on separate processes has.

**Symptom.** Voters 1 and 2 are rolled back, and voter 3 is declared lost. If voter 3 then started with a snapshot of entries that the others had lost, it kept that state instead of theirs, without an error.

**Cause.** Raft replaces only the entries after a snapshot, since it takes a snapshot's entries for committed. A declaration can discard committed entries.

**Fix.** The terms of a log ascend, and each declaration skips to a later range of terms. So if a current leader names an entry up to the voter's applied index with a term of a later range,
the two histories differ. `RaftCallHandler` then stops the node, and the message asks for an empty data directory. That needs no common entry, and covers a voter that was only cut off.
If the leader has compacted its log beyond that index, its snapshot replaces the voter's state, as before.

**Rejected.** Discarding the log and continuing. The node's view, journal and saved position are of the discarded history too, and its files may be the only copy of it.

**Test.** `RatisConsensusTest.voterReturnsWithoutTheLostEntriesOfItsSnapshot`. It used to expect the voter to catch up by itself, and now expects it to stop unrecovered, and to catch up with an empty directory.

**Cost.** An operator's step, for a voter that the manual says not to declare.
