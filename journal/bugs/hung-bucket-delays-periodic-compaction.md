# A hung extra bucket stops a container's periodic compactions

**Open.** It is the remainder of [another bug](hung-extra-bucket-blocks-other-flush.md).

**Symptom.** While a periodic compaction waits for a hung bucket, no other stream of its container is compacted, unless it is flushed.

**Cause.** The next periodic compaction starts only when the previous one has ended.

No fix has been built.

**Test.** `HungExtraBucketTest.aHungPeriodicCompactionDelaysNoneInAnotherBucket`, which is expected to fail. `aPeriodicCompactionOfAnotherStreamFollowsOneThatHasEnded` is its control.
