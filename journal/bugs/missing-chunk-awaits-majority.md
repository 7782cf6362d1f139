# A reader hung at a compacted or lost chunk while most stores lacked the bucket

**Found by** a model tester of the recovery fixes.

**Symptom.** Two of three nodes got 403 from the bucket. A reader whose chunks had been compacted got 0 of 400 events in 20 s, and the read of a lost chunk did not end.

**Cause.** [An earlier fix](wrong-bucket-node-fails-reads.md) took a chunk for missing only once a majority of the stores lacked it. Stores that only failed never voted.

**Fix.** A fetch also ends once every store has lacked the object or failed. The reader then lists the slices again, as before, up to 20 times in at least 5 s, and each new fetch asks all stores.

**Rejected.** A wait of 3 s for the failing stores in each fetch. With the 20 repeats, the read of a lost chunk took over a minute to fail.

**Limit.** If one store has an old copy of the bucket, and all others fail throughout those repeats, the read fails instead of waiting.

**Test.** `PartialBucketAccessTest.readOfALostChunkFailsIfOneNodeOfThreeReachesTheBucket`.
