# The first lookup of a latest event waits for the whole history

**Open.** Found by a model reviewer of the known limits.

**Symptom.** On a long history, lookups time out until the container has indexed all of it, even for a key that has an event in the newest chunk.

**Cause.** A lookup uses the key index only once that is complete.

No fix has been built.

**Test.** `LatestEventTest.firstLookupDoesNotAwaitTheOldestChunk`, which is expected to fail. A slow read of the oldest chunk stands for a long history.
