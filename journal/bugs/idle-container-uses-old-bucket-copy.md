# An idle container uploads to an old copy of the bucket

**Open.** The remainder of [old-bucket-copy-takes-uploads](old-bucket-copy-takes-uploads.md), found by a model developer.

**Cause.** A container compares the bucket with what it has stored. If the copy has all of that, no request tells the two apart. That holds for a copy of the last `catalog.interval`, and for
any copy since the container's last chunk if the container starts on it, since its log does not record manifests.

**Attempt.** The check of the last chunk and manifest. Logging each manifest would shorten the second case to the first, but no check can close it: a copy that is made and put in place at
once equals the bucket until the real one returns. Only keeping all events in the journal would be safe.

When the real bucket returns to a running container, status reports `bucket_incomplete`. The manual has the operator add the copy's new objects.

**Test.** `BucketSafetyTest.uploadOfAnIdleContainerToAnOldCopyDoesNotCount` is expected to fail.
