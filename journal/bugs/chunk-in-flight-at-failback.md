# A chunk that only an old copy had stored was committed

**Found by** a model tester of the fix of [old-bucket-copy-takes-uploads](old-bucket-copy-takes-uploads.md).

**Symptom.** The endpoint returned from an old copy to the real bucket while a chunk's PUT was in flight. The chunk was committed, and 1,000 acknowledged events were missing.

**Cause.** The check after an upload looked only for the previous object, which the real bucket had. Index packs, and compacted and merged chunks, had the same check.

**Fix.** The check looks for the previous object, and then for the new one. In that order, one change of the endpoint in either direction fails one of the two.
An endpoint that alternates between the requests can still pass both: no request covers two keys.

**Test.** `BucketSafetyTest.uploadThatPrecedesTheReturnOfTheRealBucketDoesNotCount`, for chunks and packs.

The longer uploads changed the order of retries in `AppendTest.reservesSpaceForTheChunkCommitsOfItsBacklog`, which had met its lower bound only through five consecutive checkpoints.
That bound now applies to the part of the reservation that is released, and the upper bound is a fifth lower.

**Cost.** A second GET of one byte, and its round trip, after each upload.
