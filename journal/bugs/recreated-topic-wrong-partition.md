# Records of a recreated topic were stored in other partitions

**Found by** a model tester of the Kafka listener.

**Symptom.** After an ordered stream was deleted and created again as partitioned, the first records of each event loop were acknowledged for one partition and stored in another.

**Cause.** The cached layout of the deleted stream selected the keyed path, and `KeyedProducer` opened its writer by name, in the new stream.

**Fix.** `WriterFactory.openWriter` takes the `StreamInfo`, and fails with `STREAM_NOT_FOUND` if the name belongs to another stream. That drops the cached layout, and the client
retries. `PartitionClient.limitToGeneration` also resolved the name a second time, and takes the `StreamInfo` too.

**Test.** `IdempotentProduceTest.storesNothingInARecreatedStreamUnderTheDeletedOnesLayout`.

**Cost.** One retry for each event loop after a recreation.
