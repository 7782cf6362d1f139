# One failed request let old copies of all directories answer from their past

**Found by** a model reviewer of the [proof](../stale-controller-log.md#all-directories-are-old), which needs a finite wait for the object store, but not a short one.

**Symptom.** All nodes started from old copies while the object store refused requests for some seconds. The stream list lacked a stream whose events the bucket had.

**Cause.** `ContainerFence` reported a check as unanswered at its first failure. Only a hanging request got the timeout of 10 s.

**Fix.** One timer runs from the first attempt to the first result, across failures. It also ends when the container closes.

**Limit.** An outage of over 10 s still hides a rollback, as the proof shows for any finite wait.

**Cost.** A start of all stores during an outage that fails requests at once serves 10 s after the containers' recovery, instead of at once.

**Test.** `RollbackEvidenceTest.oldCopiesListNoStreamsIfTheFirstChecksOfTheBucketFail`.
