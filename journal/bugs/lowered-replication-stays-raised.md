# An idle cluster kept a replication factor that had been lowered

**Found by** a model tester of the operator's tools.

**Symptom.** After one of three nodes had run once with `journal.replication-factor=5`, status kept reporting `under_replicated`.

**Cause.** A sealed extent keeps its factor until it is truncated, and only full journal files or the volume of appends caused a truncation.

**Fix.** `TruncationService` asks the owner to truncate the extents whose factor exceeds its own. The store tiers their events and commits a checkpoint first, as for
any request. Lowering the factor of those extents was rejected: a node with an outdated setting would remove copies of untiered events.

**Test.** `ChangedSettingsTest.anExtentOfAHigherReplicationFactorKeepsItUntilItsOwnerTruncatesOnRequest`.

**Cost.** One early chunk and checkpoint for each affected container. Like any checkpoint, it has its owner's factor, also in the middle of a rolling raise.
