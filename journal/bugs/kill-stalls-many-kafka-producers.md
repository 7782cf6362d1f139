# One kill stalls many idempotent Kafka producers

**Open.** Found by a model tester of earlier suspicions.

**Symptom.** 200 Java producers wrote to a hashed stream, and one node was killed. Records waited for up to 110 s on busy cores, and 11 s on idle ones. None was lost or repeated.

**Cause.** For each producer that it inherits, `StoredEvents` searches all untiered windows. `UntieredFingerprints` does that on workers, which have a background priority, and after a timeout the search starts again.

No fix has been built. Running the search on the lookups' thread would remove the low priority, but not the repeated work, and that one thread would replace several workers.

**Test.** `IdempotentProduceTest.answersARetryAfterAKillWhileWorkersGetNoCpu`, which is expected to fail. `answersARetryAfterAKill` is its control. They cover the priority, and not the cost of many searches.
