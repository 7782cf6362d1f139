# After a second declaration of loss, voters spliced two logs

**Found by** reading, and reproduced on real processes by a model tester of suspected bugs.

**Symptom.** Voter 3 was declared lost, voter 2 returned to a disk from before that, and voter 1 was declared lost. When voter 1 returned, a stream with 100 acknowledged events vanished, with healthy status.

**Cause.** The term after a declaration was derived from the remaining logs, which can roll back. Both elections used the same term, so Raft took different entries for equal ones, and preferred the longer log.

**Fix.** Each voter reports the wall time of its start, and the term is at least the latest of those times, at 2^20 terms a millisecond. A rollback needs a restart,
so the second declaration has the greater term. The returning voter is then an ordinary one with an outdated log. All voters still compute the same term.

| Option | Why not |
| --- | --- |
| A declared voter returns only with an empty log | Each of the two histories declares a voter of the other. After a restart of all three, no log tells which declaration was later. |
| A term from the set of lost voters, or a random one | Unique at best. The first history can still outrank the second, and replace it. |

**Limits.** The order needs a clock that was not set back between the two declarations by more than the time between them. A declaration with a voter of feature level 4 uses the earlier rule, since that voter computes it.
A returning voter whose snapshot includes entries that the others have lost [stops](returning-voter-keeps-lost-snapshot.md). The manual says to declare no voter that could still start.

**Cost.** An ignorable component of `VoterState`, on the wire only.

**Tests.** `RatisConsensusTest.voterReturnsWithTheLogOfTheOthersAfterASecondDeclaration` and `VoterRecoveryTest`.
