# Status was healthy while a dead extra bucket blocked reads

**Found by** a model tester of the operator's tools.

**Symptom.** The service of an extra bucket was killed while nothing was uploaded. Reads of history waited, and status listed no problem.
Under load, `bucket_slow` disappeared every 30 s.

**Cause.** `ObjectStoreMonitor` probed only the first bucket, and an answer from any bucket counted for all. `SlowBucketDetector` observed only uploads.

**Fix.** The monitor keeps a state for each bucket, and reads each extra bucket's marker. While a bucket fails, hangs or lacks its marker,
`object_store_failing` names it, and uploads avoid it. Reads from an extra bucket no longer hide a failure of the first.
The report on which probation depends is unchanged, so a failed extra bucket moves no container by itself.

**Tests.** `BucketSetTest.reportsAndAvoidsAFailedExtraBucketWithoutUploads` and `reportsAFailedFirstBucketWhileReadsFromAnExtraBucketSucceed`.

**Cost.** One small GET a second for each store and extra bucket. A failed extra bucket fails `/readyz` on a store without containers, as the first does.
