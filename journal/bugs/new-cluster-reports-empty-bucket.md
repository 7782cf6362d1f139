# A new cluster that waited for its clocks reported its empty bucket as refused

**Found by** the [reproduction script](../reproduction-cases.md) of another bug, whose nodes start an hour behind the object store. Beside the right
problem, `cluster_time_suspect`, every node reported `bucket_refused` and advised putting the bucket's objects back.

**Cause.** `BucketGuard` reported a missing owner record from its second check on, 5 s after the first. That interval stood for the claim, which
container 0 makes when it opens, and no container opens without a cluster time.

**Fix.** A node that has never seen an owner record reports its absence only once it has refused one of its containers for that reason.

**Test.** `BucketSafetyTest.newClusterThatWaitsForItsClocksDoesNotReportItsEmptyBucket` fails without the fix.

**Cost.** After a restart on an emptied bucket, only the nodes with containers report it.

**Limit.** If container 0 of a new cluster claims the bucket more than 5 s after other containers have opened, their nodes report the problem until
it has. That was seen once, at a load average above 100 on 32 cores.
