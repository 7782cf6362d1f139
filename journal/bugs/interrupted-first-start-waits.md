# A kill of all nodes during the first election leaves a new cluster without a leader

**Found by** a model tester of the core, in 1 of 6 randomly interrupted first starts, and once on purpose. The cluster has no data yet.

**Symptom.** After the restart, no leader is elected, and status says that two voters have empty disks.

**Cause.** `VoterRecovery` recognizes a first start only if every log is empty. One log with the uncommitted founding configuration makes the others count as wiped.

**Fix.** A log with only entry 0 counts as empty. It says no more than the settings, so two wiped voters beside it are the same risk as beside an empty one.
The wait remains if a voter wins two elections, and reaches no other log in either, before all are killed. The cluster has no data then either.

**Test.** `VoterRecoveryTest.firstStartContinuesIfOnlyItsLeaderHasWrittenTheFoundingConfiguration`.
