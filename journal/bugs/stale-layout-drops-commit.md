# A Kafka commit was acknowledged and then discarded

**Found by** a model tester of the fix of [stale-layout-rewinds-consumer](stale-layout-rewinds-consumer.md), and by one of clients, with a pause of two nodes. Release 2 loses such commits too.

**Symptom.** Topics were recreated, and the only voter was killed. 3 of 24 consumers got the deleted topic's offset and skipped 100 records. Their commits succeeded, and were gone when the voter returned.

**Cause.** Their coordinator used its cached layout of the deleted stream, both to accept the old offset and to store the new one.

**Fix.** OffsetCommit and OffsetFetch use a cached layout only if the container of its first partition still has that stream. Otherwise they wait for the controller. This covers clients without epochs too.

**Test.** `RestoredOffsetsTest.commitWithoutTheControllerWaitsOnlyIfItsTopicWasCreatedAgain`.

**Cost.** Without a controller, those requests also need that container.
