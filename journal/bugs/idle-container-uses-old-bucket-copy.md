# An idle container uploads to an old copy of the bucket

**Partly fixed.** The remainder of [old-bucket-copy-takes-uploads](old-bucket-copy-takes-uploads.md), found by a model developer.

**Symptom.** A container started on a copy of any age that had its last chunk, and tiered there. The real bucket then lacked those events.

**Cause.** A container compares the bucket with what it has stored, but its log did not record manifests, which are all that an idle container stores.

**Fix.** The record `ManifestConfirmed` logs each manifest, and a new owner requires exactly that object. Earlier manifests are deleted only after the record's commit.
An owner's first manifest may be [withdrawn](newer-directories-diverge.md), so it replaces the logged one only at a flush. A restore clears the key.

**Tests.** In `BucketSafetyTest`: `uploadOfAnIdleContainerToAnOldCopyDoesNotCount`, `clusterRunsAgainAfterItHasWithdrawnItsOpeningManifests` and
`containerContinuesOnceAnOperatorHasReplacedItsDeletedManifest`.

**Cost.** A record of about 100 bytes for each manifest, a field in checkpoints of format version 3, and two GETs at a container's start. A restart no longer recovers from deleted
manifests, since that bucket equals an incomplete copy: the operator replaces them (docs/history.md). It [may add a millisecond](backlog-upload-exceeds-p99.md) to the p99 beside a backlog upload.

## Open

Each case has a test that is expected to fail. In the first two, status reports `bucket_incomplete` when the real bucket returns, and the manual has the operator add the copy's new objects.

**An identical copy** (`BucketSafetyTest.uploadToAnIdenticalCopyDoesNotCount`). No fix exists. Take two runs with equal disks and equal objects, one on the bucket and one on the copy.
Every request gets the same reply in both, so the cluster acts alike in both. It must release tiered events from its finite journal in the first, and so does in the second.

**A copy that has this container's last logged objects, but lacks another's** (`uploadToACopyThatLacksOnlyAChunkOfAnotherContainerDoesNotCount`). The copy is then younger than the
container's last periodic manifest, or the container has logged none since its creation, upgrade or restore. This is detectable in principle. Two designs were rejected without an implementation:

- A container that finds a copy stops the others. Their uploads race with that message, and one lost object would stop all tiering.
- Each upload waits until every other container has checked the bucket. That closes it, but takes a request to each container for each chunk, and one unavailable container would stop all tiering.

**An old copy of an extra bucket** (`BucketSetTest.failsAnUploadToAnOldCopyOfAnExtraBucket`). Not attempted. Such a bucket has only its marker and chunks, which compaction and retention
delete, so a fix needs a periodic object of each container in each bucket.
