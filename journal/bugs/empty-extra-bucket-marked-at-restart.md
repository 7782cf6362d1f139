# Restarted nodes marked an empty extra bucket, and tiered into it

**Found by** a model tester of the operator's tools.

**Symptom.** Two buckets came back without their volumes, and the nodes restarted. Once the first volume was mounted, status was healthy and chunks
went to the empty extra bucket. 1,000 of 2,000 acknowledged events were unreadable after its real volume returned.

**Cause.** At any start, `BucketLayout` created markers with a new id if all buckets were empty. `BucketSet` kept that verification for the life of
the process, and any marker confirmed an upload.

**Fix.** Markers are created only with the cluster's single [claim](empty-bucket-claimed-at-restart.md), or beside the `owner/0` of an
[upgrade](owner-record-blocks-extra-buckets.md). Unmarked buckets take no upload, and are verified again for each request. When a missing owner record
returns, the node reads the first marker again, and verifies all buckets if its id has changed. Only a marker with the verified id confirms an upload.

Between the claim and the cluster's first manifest, the first bucket looked like that of an upgrade, which needed [another fix](extra-bucket-marked-before-first-manifest.md).

**Tests.** `BucketSetTest.restartedNodeDoesNotMarkEmptyBuckets`, `verifiesAgainWhenTheOwnerRecordReturns` and `failsAnUploadToAnExtraBucketWithAnotherMarker`.
The tester's script waits for a flush before it mounts the extra volume. That flush now waits for the volume, so the script needs it after the mount.

**Cost.** A node that starts on empty buckets tiers nothing until all of them are back. Until the claim, a request also lists each bucket. No format changes.
