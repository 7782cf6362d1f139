# In a restored cluster, a node that joined during an object store outage stalled healthy streams

**Found by** a model tester of the operator's tools.

**Symptom.** The added container was unavailable for the whole outage. After the next automatic split, new writers, reads of untiered events and the
creation of a stream hung too. No event was lost.

**Cause.** In a restored generation, every new container first looks for its manifest in the bucket (`ManifestLoader`). `Placement` chose it meanwhile.

**Fix.** That of [added-node-stalls-after-declared-loss](added-node-stalls-after-declared-loss.md): segments are placed only in ready containers.

**Considered; not built.** The container could skip the lookup if it was added after the restore, but nothing stored proves that. The controller does not keep
the restore's container count, and a restored container can have the same epoch as an added one. A view without `pendingRestore` is no proof either: a
restore that began in format version 2, and is resumed after an upgrade, has none. A container that wrongly skipped its manifest would pass the
bucket check, which accepts all manifests of earlier generations, and would delete its history after the restore.

**Test.** `ReadyPlacementTest`.

**Cost.** The added container takes no segments until the object store returns. The other file lists the further costs, and what remains.
