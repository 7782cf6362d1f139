# A refused declaration let old voters overwrite the only current log

**Fixed.** It took one voter with an old disk, one that lagged, and a `declare-lost` of the intact third one.

**Found by** a model tester, on real processes with dedicated voters. The declaration was refused as an old copy. When the declared voter returned, as status advised, nobody led within 60 s.

**Causes.** In 9 runs on real Ratis, the declared voter's committed entry was overwritten in 7. In the other 2 it kept that entry and missed the leader's next one, so the voters' states differed.

1. The declaration ended `VoterRecovery`'s wait, so Ratis elected a leader, which appended its configuration before `RollbackGuard` could refuse. That entry outranked the returning voter's log.
2. The old disk had forgotten a term, and the election used it again, so that Raft took two entries for one. This cause is inferred.

**Fix.** After a declaration, each voter replays its whole log, committed or not, into a second state (`LogPreview`), and runs the guard on it. That is the state with which it would lead.
Its answers to the other voters carry the verdict, and the declaration counts only once the most recent log is accepted. The election then starts at the next multiple of 2^32 as its term.

| Option | Why not |
| --- | --- |
| Raft indexes in the nodes' positions | Needs no replay, but only the log lists the nodes that must be heard. |
| A candidate checks only itself | A voter that has kept running stands before it receives the declaration. |
| The returning voter keeps its log | It cannot tell its committed entries from others, and the rest have already committed a conflicting one. |
| Each voter adds 2^32 to the greatest term that it has heard | Built first. The sums differed, an inactive voter of a joint configuration cannot report its term, and `RatisJointElectionTest` elected nobody. |

**Limits.** If no remaining node has seen the lost entry, the declaration is accepted, and the returning voter takes the others' log ([proof](../stale-controller-log.md#one-voter-is-old-and-one-is-lost)).
A second accepted declaration [repeated the first one's terms](second-declaration-diverges-voters.md).

**Cost.** One replay on each voter for each declaration.

**Tests.** The three tests of `RatisConsensusTest` that start with `declar`, `VoterRecoveryTest`, and `VoterLossIT.refusedDeclarationLeavesTheDeclaredVotersLogIntact` on real processes.
