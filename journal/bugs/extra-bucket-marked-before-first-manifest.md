# Nodes that restarted before the first manifest marked an empty extra bucket

**Found by** a model tester of buckets.

**Symptom.** All nodes were killed as soon as `owner/0` existed, and restarted while the extra bucket lacked its volume. They marked the substitute and
tiered into it, with no problem in status. After the real volume returned, a read failed at the first missing chunk.

**Cause.** After the [earlier fix](empty-extra-bucket-marked-at-restart.md), `owner/0` in otherwise unused buckets still permitted a marker. Nothing
recorded that all buckets had been marked, so a missing volume looked like an interrupted claim.

**Fix.** A node that finds all markers and no manifest stores `bucket-layout-complete` in the first bucket, before it accepts any upload, including the
claim's `owner/0`. That bucket then counts as used, so no node creates another marker, even in a repeated claim.

Until that record or a manifest exists, an empty extra bucket still looks like one that was never marked. That applies after a crash between the last
marker and the record, and at the first start after the upgrade of a cluster without manifests. A cluster whose log has not yet recorded its claim
repeats the claim if all buckets are empty.

**Tests.** `BucketSetTest.restartedNodeDoesNotMarkAnEmptyExtraBucketBeforeTheFirstManifest` and `readsUsedBucketsOfAnEarlierReleaseWithoutAnUpload`.

**Cost.** One more object in format version 3, only with extra buckets. A node's start takes one more GET, and a listing if the record is absent.
