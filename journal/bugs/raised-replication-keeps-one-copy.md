# A raised replication factor left one copy of earlier entries

**Found by** a model tester of restores.

**Symptom.** After `journal.replication-factor` went from 1 to 3, status showed no under-replicated extent, but one lost disk made a container
unrecoverable.

**Cause.** Recovery needs the last checkpoint, which was in an extent of factor 1. Repair and status compare an extent with its own factor.

**Fix.** `ExtentRegister` raises every sealed extent to the owner's factor. The controller stores that together with the owner's first extent, so
before the first acknowledgement. Status counts those extents until repair has copied them. A factor is never lowered, so a node that still has the old
setting undoes nothing.

**Test.** `ChangedSettingsTest.aRaisedReplicationFactorAppliesToEarlierEntries`.

**Cost.** The untiered backlog is copied once. Appends do not wait for that, so losing the only copy before status shows 0 under-replicated extents
still needs a restore.
