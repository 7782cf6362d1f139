# A container waited for a manifest that its node had withdrawn

**Found by** a model's review of [idle-container-uses-old-bucket-copy](idle-container-uses-old-bucket-copy.md), and reproduced in the simulator. No release has it.

**Symptom.** Soon after a restore, a node found a foreign manifest. After the operator had deleted that and restarted, other containers reported `bucket_incomplete` and tiered nothing. No event was lost.

**Cause.** After an upgrade or restore, the log names no manifest, so an owner logged its first. Its node could still [withdraw](newer-directories-diverge.md) that one.

**Fix.** Before its first manifest, such an owner logs the newest one that it has inherited. If the journal is full, its first manifest cannot be withdrawn instead.
Logging none was rejected, since the next owner would accept a copy of any age.

**Tests.** In `BucketSafetyTest`: `restoredClusterRunsAgainAfterItHasWithdrawnItsOpeningManifests`, and `restoredContainerFindsACopyThatLacksTheManifestOfItsRestore` for the detection that must remain.

**Cost.** One record after an upgrade or restore, and a listing for each repeated attempt at that first manifest. Until the next flush or periodic manifest, a new owner accepts a copy that lacks only the first manifests of owners, as after any restart.
