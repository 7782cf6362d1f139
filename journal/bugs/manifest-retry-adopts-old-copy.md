# A manifest that reached an old copy made that copy pass as the bucket

**Found by** a model tester of the fix of [old-bucket-copy-takes-uploads](old-bucket-copy-takes-uploads.md).

**Symptom.** The endpoint failed over to an old copy during a manifest's upload, and the retry reached the copy. The container then tiered there, and the real bucket lacked 1,000 acknowledged events.

**Cause.** The bucket was checked only before that upload. The new manifest then became the object that later checks look for. Any later manifest in a listing passed too.

**Fix.** `OldCopyDetector.confirmManifest` looks for the earlier objects after the upload, and deletes a manifest that fails this, so that no later owner trusts it.
The last confirmed manifest is never deleted, so checks accept no other.

The first version tried that deletion once. A model developer showed that if it failed, the next owner trusted the manifest and lost events. An owner now trusts only the
[manifest in its log](idle-container-uses-old-bucket-copy.md), and each failed check repeats the deletion, also after an upload that reported a failure.

**Test.** `BucketSafetyTest.manifestThatReachesAnOldCopyDoesNotMakeItCurrent`, with and without a restart and a refused deletion.

**Cost.** Up to three GETs of one byte for each manifest. If the owner dies before the deletion, the manifest stays in the copy, and must be deleted before a restore from that.
