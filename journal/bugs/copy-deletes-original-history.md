# A copy of a running cluster never stopped, and deleted the original's chunks

**Found by** a model tester of the operator's tools. The first cause is a regression of the checks for [old copies of the bucket](old-bucket-copy-takes-uploads.md).

**Symptom.** A snapshot of a quiet cluster started beside it on the same bucket. The original reported `bucket_incomplete` or nothing, while the copy compacted the chunks and deleted the inputs. The original then read 0 of 1,000 flushed events, also after the documented recovery.

**Cause.** Only a new manifest of the original stopped a copy. There were three ways to miss it:

1. The copy deleted the original's last manifest as an old one. The original took the bucket for an old copy, and neither wrote nor listed manifests again.
2. An original that restarted beside the copy took itself for rolled back, and stopped without a manifest.
3. The copy's deletion delay ended before the original's next `catalog.interval`.

**Fix.**

1. A container that misses an object lists the manifests. If one is foreign, it stores a manifest that stops the copy, and reports `bucket_diverged`. That manifest is never the newest, so it cannot spoil a restore from an old copy of the bucket.
2. A diverged node renews a hold for every container, next to its manifests. No owner deletes a chunk or pack while it lists one. A hold that is not replaced expires, so the recovery procedures have no new step.
3. An owner lists the manifests at least every 30 s, also with a full journal. A new owner deletes no chunk or pack for three listing intervals.

A manifest from the restarted original was rejected. It cannot tell itself from an outdated copy, so every start of an old snapshot would stop the running cluster.
An original that is down [remains unprotected](copy-deletes-history-of-stopped-original.md).

**Tests.** `CopiedClusterTest` runs two simulated clusters with one identity on one bucket.

**Cost.** With default settings, a healthy cluster sends no further request, except for a listing and an owner check every 30 s while its journal is full. A longer `catalog.interval` costs the same. With a deletion delay under three listing intervals, the first deletions after a failover are later.
A diverged node stores and deletes one object for each container every minute. The other cluster frees no space until `catalog.deletion-delay`, or at least 5 minutes, after that node has stopped.
