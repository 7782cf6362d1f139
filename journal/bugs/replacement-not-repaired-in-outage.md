# A replaced node was not repaired while the journal was full

**Found by** a model tester of the journal.

**Symptom.** During an object store outage, a node's disk was replaced. The backlog kept two copies until the outage ended.

**Cause.** A replica refused repairs below 25% free space, but appends are admitted down to 10%.

**Fix.** Repairs are admitted down to the final reserve of 7%, and still leave what checkpoints need. Appends and repairs compute their levels with one
function, `ContainerLog.Space.computeBytesAboveLevel`, so the repair level is below every append level whatever the checkpoints' size. An owner logs why
a repair failed.

**Tests.** `ReplicationTest.repairsAnEmptyReplicaOfAJournalThatRefusesEvenHighPriorityAppends`; `repairLeavesTheSpaceThatCheckpointsNeed` guards the reserve.

**Cost.** A repair onto a node that already holds other extents can take the space that appends would have had. The third copy of acknowledged events comes first.
