# A Kafka consumer waited forever at a damaged chunk

**Found by** a model tester of restore.

**Symptom.** `kcat` printed the records before a damaged chunk and then nothing, while the node downloaded the chunk again and again.

**Cause.** `PartitionReader` answered every failure with `NOT_LEADER_OR_FOLLOWER`, which clients retry silently.

**Fix.** `DATA_CORRUPT` and `OBJECT_NOT_FOUND` become `CORRUPT_MESSAGE`. `SegmentReader` names the segment of a failed slice, so only its partition gets the error, and the others keep their reader.
Damage that names no segment, such as that of an index page, is reported for all partitions that the connection is reading. A seek by time gets the same code, but the Java consumer retries that until its timeout.

**Test.** `FetchTest.reportsADamagedChunkAfterTheRecordsBeforeIt`.

**Cost.** None.
