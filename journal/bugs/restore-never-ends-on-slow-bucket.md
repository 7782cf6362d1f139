# A restore never completed while bucket requests took 300 ms

**Found by** a model tester of restore.

**Symptom.** `restore` ended with "ClaimBucket ... had no response within 3000 ms", with any timeout, after it had locked the old cluster out.

**Cause.** The claim makes more than ten requests in sequence, and each repeat of the request started it again. It also downloaded every
manifest twice.

**Fix.** `BucketTakeover` keeps one attempt for each run's `ClaimBucket`, and for `FinishRestore`. A repeat waits for it, or gets its result.
The claim has a token, since a result kept for all runs would hide that the restore has finished, or that another cluster has taken over. The
second count of the containers reads only keys.

**Test.** `PendingRestoreTest.restoreCompletesOnASlowBucket`, at 1 s a request.

**Cost.** `ClaimBucket` and `BucketClaimed` have changed on the wire.
