# Repair alternated between two full journals, and never tried a larger one with space

**Fixed.** Found by a model tester of placement.

**Symptom.** A zone had journals of 512, 128, 128 and 128 MiB, and the object store was stopped. After a small one was declared lost, the two other small ones filled to 7%.
The large one, 35% free, received nothing, and 2,155 and 3,076 events in two runs kept two copies until tiering resumed.

**Cause.**

1. `Placement.rankBySpace` ordered the journals under 45% by the bytes that they lacked. A full small journal lacks fewer than a large one at 35%. Replacements of failed replicas used the same order.
2. `Repairer` remembered a refusal for one round, so two refusing nodes took turns.

**Fix.** Journals under 45% rank by their bytes above the final reserve. Nodes that have refused rank last, in the order of their refusals, until two rounds have had none.
Every candidate is thus tried, also without loads, as under a leader of level 4.

**Test.** `RepairTargetTest` has a case for each cause. In one rerun on processes, all 127,935 events were in three zones within 4 s.
