# A read that was throttled for 200 ms repeated a whole upload

**Found by** a model's comparison of the code with the documentation of S3.

**Symptom.** A small read confirms each upload. If the object store answered it with 503 five times within 200 ms, the whole chunk was sent again, which adds load while the store is throttling.

**Cause.** `S3ObjectStore` repeated such a read only four times.

**Fix.** It repeats the read eight times, at doubling delays that total 3.2 s.

**Rejected.** Repeating it without a limit. A late confirmation might reach another copy of the bucket than the chunk did, so a longer period of throttling still repeats the upload.

**Test.** `S3CredentialsTest.repeatsAThrottledReadOfAWholeObjectAFewTimes`.

**Cost.** A read of a whole object reports persistent throttling 3 s later.
