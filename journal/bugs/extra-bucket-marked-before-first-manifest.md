# Nodes that restarted before the first manifest marked an empty extra bucket

**Found by** a model tester of buckets.

**Symptom.** All nodes were killed as soon as `owner/0` existed, and restarted while the extra bucket lacked its volume. They marked the substitute and
tiered into it, with no problem in status. After the real volume returned, a read failed at the first missing chunk.

**Cause.** After the [earlier fix](empty-extra-bucket-marked-at-restart.md), `owner/0` in otherwise unused buckets still permitted a marker. Nothing
recorded that all buckets had been marked, so a missing volume looked like an interrupted claim.

**Fix.** A node that finds all markers and no manifest stores `bucket-layout-complete` in the first bucket, before it accepts any upload, including the
claim's `owner/0`. That bucket then counts as used, so no node creates another marker, even in a repeated claim.

That left three windows. A model developer reproduced each:

| Window | Effect | Fix |
| --- | --- | --- |
| A crash between the last marker and the record | The substitute got an equal marker, so the returning bucket was accepted without the chunks. | Each marker has a nonce, and the record lists the markers. |
| The first start after the upgrade of a cluster without manifests | The substitute was marked, and took uploads. | Earlier releases stored `owner/0` after all markers. With it, a first marker without a nonce forbids further markers. |
| A restart on empty buckets before container 0 has logged its claim | Other containers had already tiered, and the repeated claim split the history over two buckets. | A container writes its first manifest, and so tiers, only once the bucket has one. Container 0 writes that after it has logged the claim. |

In the first and third, the claim still completes in the empty bucket, which looks like one that it has not reached. That bucket is then the cluster's. The other has no event, and is
refused if it returns.

**Tests.** In `BucketSetTest`: `restartedNodeDoesNotMarkAnEmptyExtraBucketBeforeTheFirstManifest`, `readsUsedBucketsOfAnEarlierReleaseWithoutAnUpload`,
`refusesAnExtraBucketThatOnlyAnInterruptedClaimHasMarked` and `firstStartAfterAnUpgradeDoesNotMarkAnEmptyExtraBucket`. `BucketSafetyTest.noContainerTiersBeforeTheClaimIsLogged`.

**Cost.** One more object and a field of new markers in format version 3, only with extra buckets. A node's start takes one more GET, and a listing and a GET if the record is absent.
A container's first manifest takes one more listing.
