# A cluster tiered into an old copy of an extra bucket

**Found by** a model developer, as a part of [idle-container-uses-old-bucket-copy](idle-container-uses-old-bucket-copy.md).

**Symptom.** An extra bucket's endpoint served an old copy for a while, and status listed no problem. After the real bucket had returned, a read stopped after 2,000 of 4,000 acknowledged events.

**Cause.** Only the `bucket-layout` marker confirmed an upload there, and every copy has it.

**Fix.** `ExtraBucketVerifier`. A tiered, compacted or merged chunk counts only if its bucket afterwards has the container's previous object, and then the chunk. Deletions need that object too.
Uploads avoid a bucket that fails the check, so tiering continues in the others. The record `ExtraObjectConfirmed` logs the last object, and checkpoints and manifests keep it for later owners and restores.

| Case | Handling |
| --- | --- |
| Compaction or retention releases the last chunk | A checked placeholder of one byte replaces it. The chunk is deleted only after a manifest names another object, so no restore requires it. |
| Uploads have overlapped or failed, so the last reply may not be that of the newest chunk | A placeholder follows once the container has stored nothing there for a `catalog.interval`. |
| The log names no object, as after an upgrade | Before its first upload, the owner takes the bucket's chunk with the newest event from the index. |

**Tests.** `ExtraBucketSafetyTest` and `ExtraBucketCopyTest`. They replace an expected failure in `BucketSetTest`: a node's `BucketSet` cannot tell a lost chunk from one that another node has deleted.
The same scenario passes on separate processes, with and without a restart, and after an upgrade.

**Cost.** Only with extra buckets: two GETs of one byte for each chunk there, a record of about 100 bytes for each window or compaction and bucket, and a GET for each container, bucket and interval.
A container can leave a placeholder in each bucket, and deletes its last chunk an interval or two later, or not while the bucket refuses uploads. A lost last object makes its node avoid the bucket until an operator replaces it.
A container that has never stored a chunk in a bucket reads the slices of its whole index at each start. Format version 3 has one more record, and one more kind of checkpoint entry.
