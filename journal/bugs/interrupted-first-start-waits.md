# A kill of all nodes during the first election leaves a new cluster without a leader (open)

**Found by** a model tester of the core, in 1 of 6 randomly interrupted first starts, and once on purpose. The cluster has no data yet.

**Symptom.** After the restart, no leader is elected, and status says that two voters have empty disks.

**Cause.** `VoterRecovery` recognizes a first start only if every log is empty. One log with the uncommitted founding configuration makes the others count as wiped.

**Possible fix, not attempted.** Count a log without a command as empty. `VoterState` has only the last index, and each further election can add a configuration entry.

**Test.** `VoterRecoveryTest.firstStartContinuesIfOnlyItsLeaderHasWrittenTheFoundingConfiguration` is an expected failure.
