# A restore deleted a stream because a deleted stream had its name

**Found by** a model tester of the operator's tools.

**Symptom.** An application created `fleet` during an interrupted restore, and the operator deleted it as advised. The old `fleet` was then
restored. A later restore from that cluster's manifests exited 0 without the stream, and its chunks were deleted.

**Cause.** Of two streams with one name, the restore keeps the one with the greater id. It applied that rule before it checked for a deletion.

**Fix.** A deleted stream takes no name. A confirmed deletion of the older stream is in the manifests, so it needs no such inference. The creation
itself now [waits for the restore](restore-deletes-history-after-deleted-stream.md), but buckets of format version 2 can have such a stream.

**Test.** `RestoredStateTest.keepsAStreamWhoseNameALaterDeletedStreamHad`.

**Cost.** None.
