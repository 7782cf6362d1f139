# An idle container uploads to an old copy of the bucket

**Partly fixed.** The remainder of [old-bucket-copy-takes-uploads](old-bucket-copy-takes-uploads.md), found by a model developer.

**Symptom.** A container started on a copy of any age that had its last chunk, and tiered there. The real bucket then lacked those events.

**Cause.** A container compares the bucket with what it has stored, but its log did not record manifests, which are all that an idle container stores.

**Fix.** The record `ManifestConfirmed` logs each manifest, and a new owner requires exactly that object. Earlier manifests are deleted only after the record's commit.
An owner's first manifest may be [withdrawn](newer-directories-diverge.md), so it replaces the logged one only at a flush. After an upgrade or restore, the owner [logs the inherited one](withdrawn-manifest-stops-tiering.md).

**Tests.** In `BucketSafetyTest`: `uploadOfAnIdleContainerToAnOldCopyDoesNotCount`, `clusterRunsAgainAfterItHasWithdrawnItsOpeningManifests` and
`containerContinuesOnceAnOperatorHasReplacedItsDeletedManifest`.

**Cost.** A record of about 100 bytes for each manifest, a field in checkpoints of format version 3, and two GETs at a container's start. A restart no longer recovers from deleted
manifests, since that bucket equals an incomplete copy: the operator replaces them (docs/history.md). It [may add a millisecond](backlog-upload-exceeds-p99.md) to the p99 beside a backlog upload.

## Open

Each case has a test that is expected to fail. Status reports `bucket_incomplete` when the real bucket returns, and the manual has the operator add the copy's new objects.

**An identical copy** (`BucketSafetyTest.uploadToAnIdenticalCopyDoesNotCount`). No fix exists. Take two runs with equal disks and equal objects, one on the bucket and one on the copy.
Every request gets the same reply in both, so the cluster acts alike in both. It must release tiered events from its finite journal in the first, and so does in the second.

**A copy that has this container's last logged objects, but lacks another's** (`uploadToACopyThatLacksOnlyAChunkOfAnotherContainerDoesNotCount`). The copy is then younger than the
container's last periodic manifest. For an [extra bucket](old-copy-of-extra-bucket.md), it is younger than the container's last object there, or the container has none
(`ExtraBucketSafetyTest.noUploadGoesToACopyThatLacksOnlyAChunkOfAnotherContainer`).
Such a copy equals a real bucket that has lost that one object, so whatever closes this case also lets one lost object stop every container.

A prototype had each container check the bucket every second, and store a veto object if it failed. Every upload looked for that object. It was reverted after these simulations, with 10 seeds each:

| Scenario | Without it | With it |
| --- | --- | --- |
| The cluster restarts on the copy | 10 lose events | None does |
| The endpoint changes to the copy just before an append | 10 lose events | 10 do, since the upload precedes the veto |
| The real bucket has lost one container's last chunk | Another container flushes in all 10 | In none |

Making each upload wait until every other container has checked the bucket would end that race. It was not built: it takes a request to each container for each chunk, and one unavailable container would stop all tiering.
