# After a restart of all nodes, status hid a full disk and advised `declare-lost`

**Found by** a model tester of the journal. Node 3 restarted on a full disk. The only problem was `no_controller_leader`, which advised declaring all three voters lost.

**Cause.** A restarted voter has no view until a leader commits, and discarded the problems of every node as another cluster's. The suspended voter
had asked nobody, so it called all voters silent.

**Fix.** Without a view, a voter reports the problems of all nodes that it hears. A suspended voter names its disk. The
[space reserve](other-files-stop-appends.md) also lets such a voter start, so the case's script now has to delete that reserve to reach this state.

**Tests.** `ProblemReportTest.reportsTheProblemsOfNodesBeforeAnyVoterHasAppliedItsLog` and
`RatisFullDiskTest.voterThatStartsOnAFullDiskNamesItInsteadOfTheOtherVoters`. **Cost.** None.
