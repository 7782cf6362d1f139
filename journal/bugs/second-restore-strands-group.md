# A second restore left a group at a lost position

**Found by** a model tester of restore.

**Symptom.** A restored cluster was lost before the container of a group had stored a manifest. After the second restore, the group failed
instead of reading the 200 events that were appended after the first.

**Cause.** The first restore's rewind was only in the lost journal. The second rewound against its own frontier, which the old positions precede.

**Fix.** `FrontierSearch` collects the end of each segment whose successor has a later generation. The restore rewinds against those first, one
generation at a time. A group with a position of that generation or a later one is skipped, or it would read events twice. That check also
makes a delayed `RewindGroups` harmless.

**Tests.** `RestoredStateTest`: `secondRestoreRewindsAGroupWhoseFirstRewindIsLost`, `secondRestoreKeepsThePositionsThatAGroupReachedAfterTheFirst`.

**Cost.** One request for each stream and earlier restore. `RewindGroups` has changed on the wire.
