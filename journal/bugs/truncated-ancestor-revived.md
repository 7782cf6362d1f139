# After a restore, a reader in a truncated segment waited forever

**Found by** a model tester of the operator's tools.

**Symptom.** A stream was truncated while an ancestor of its new start had untiered events, and was then restored. A cut or group in that
ancestor got no event and no error, and the group's lag was 0.

**Cause.** A restore undoes a seal that follows untiered events. It did so for a removed segment too, which no frontier contains, so it stayed
active. Its removal never completed either.

**Fix.** `ContainerState.discardUntieredState` leaves a segment with a pending removal sealed, without successors.

**Test.** `RestoredStateTest.cutInATruncatedSegmentWithUntieredEventsHasExpired`.

**Cost.** None.
