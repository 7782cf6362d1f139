# An outage just after a start took the containers from some stores

**Found by** rerunning a model tester's case of a [drain in an outage](restored-cluster-cannot-drain-in-outage.md).

**Symptom.** The whole object store stopped just after a start of all stores. About 10 s later some stores lost their containers, and failed `/readyz` until the outage ended.

**Cause.** `BucketlessStores` took an answer from before the outage as proof that a store reached the bucket. A container that had appended its record never checked again, and the checks of the others timed out at different times.

**Fix.** Such a container repeats its check while it awaits the others. Containers move only after one store has failed for 10 s more while another's checks are answered.
They still move at once if the cluster does not serve yet, and a container's latest check has passed.

**Limit.** By reading, an outage that makes requests hang, and begins between the first and the last container's comparison, can still move containers once.

**Cost.** If a store loses the bucket after the cluster serves and before it tiers, tiering starts 10 s later. A waiting container repeats one listing and one reading of the owner record with each attempt.

**Test.** `PartialBucketAccessTest.outageBeforeTheClusterOpensMovesNoContainer`.
