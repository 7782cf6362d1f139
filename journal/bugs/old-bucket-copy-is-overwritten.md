# A running cluster destroyed the history in an old copy of its bucket

**Found by** a model tester of the operator's tools.

**Symptom.** The bucket was replaced by an older copy. `bucket_incomplete` ended at the next index update, and the cluster then deleted the copy's manifest and chunk.

**Cause.** `ManifestVerifier` checks that the bucket has the present index root. `IndexUpdater` built a new root from cached pages and uploaded it, which passed that check.
The orphan collector did not check the root at all.

**Fix.** An index update commits only if the bucket still has the previous root after its own upload. The log therefore keeps the missing root, also across restarts,
and needs no new record. Every deletion of manifests, garbage or orphans follows a check of the root.

[old-bucket-copy-takes-uploads](old-bucket-copy-takes-uploads.md) covers a copy that has the present root.

**Test.** `BucketSafetyTest.runningClusterKeepsTheHistoryOfAnOldCopyOfItsBucket`.

**Cost.** One GET of one byte for each index update and each pass of deletions. While the root is missing, new index entries stay in memory.
