# After a rollback was detected, the newer directories reported `bucket_diverged` too

**Found by** a model tester of the operator's tools.

**Symptom.** All nodes started from snapshots and stopped with `bucket_diverged`. The correct directories then did the same.

**Cause.** A container whose own manifests were all in the rolled-back log stored a manifest with a new incarnation, before another container found the divergence.

**Fix.** A node that finds a divergence deletes the manifests with which its containers had only opened the bucket (`ManifestWithdrawal`). It keeps one that is a
container's only manifest, or on which a flush has relied. A node that is killed between the two steps leaves its manifest; docs/history.md has the manual step.

Ignoring such a manifest in the newer log was rejected: a rollback across a restart looks the same, and would go unnoticed. A barrier through the controller
would need no deletion, but would make every container's tiering wait for the slowest one at each start.

**Test.** `BucketSafetyTest.newerDirectoriesRunAfterARollbackWasDetected`.

**Cost.** None.
