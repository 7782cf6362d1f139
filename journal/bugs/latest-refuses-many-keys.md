# Lookups fail beyond 1,000,000 keys in a container

**Open.** Found by a model reviewer of the known limits.

**Symptom.** Lookups that need the key index fail with `INVALID_ARGUMENT` once a stream has more unexpired keys in one container.

**Cause.** The index has a [fixed limit](../../docs/latest.md), and no split or move is made to stay below it.

No fix has been built.

**Test.** `LatestEventTest.answersBeyondTheLimitOfIndexedKeys`, which is expected to fail.
