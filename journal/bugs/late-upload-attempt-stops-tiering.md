# A late attempt of a repeated upload stopped a container's tiering

**Found by** the simulator, with seed 646. The fix of [old-bucket-copy-takes-uploads](old-bucket-copy-takes-uploads.md) caused it, so no release has it.

**Symptom.** A container reported `bucket_incomplete` for a chunk that it had deleted itself, and deleted its unconfirmed manifest. It then tiered nothing more. No event was lost.

**Cause.** A slow upload is sent twice, and each attempt that passed its checks made its chunk the one that later checks require. The slower attempt ended after
the chunk had been compacted and a manifest had released it.

**Fix.** Only the attempt that counts records its chunk. Its window is not yet tiered, so the manifest that releases the chunk is later, and replaces it in the checks.

**Test.** `LateUploadAttemptTest`.

**Cost.** None.
