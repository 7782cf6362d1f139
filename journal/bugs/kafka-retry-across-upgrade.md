# A retry across the upgrade from 0.1.0 was stored twice

**Found by** a model tester of the operator's tools.

**Symptom.** A Java producer retried a batch that 0.1.0 had stored, got `OUT_OF_ORDER_SEQUENCE_NUMBER`, and sent it again under a new epoch.

**Cause.** A retry must match the checksum of a stored batch, and format version 1 has none.

**Fix.** A batch within the sequences that format version 1 stored gets `DUPLICATE_SEQUENCE_NUMBER`, which the Java client and librdkafka take for a success. A plain success was rejected,
because kafkajs can give the same sequences to other records, which would be lost. A keyed stream's progress saves that bound under the key `unreserved`; a partition recognizes runs with checksum 0.

Two retries remain that format version 1 has no record of: a producer's very first batch in a keyed stream, if the node stopped between its events and its progress, and a
partition's batch whose run 0.1.0 had dropped, after 5 minutes or 1,024 later producers.

**Test.** `IdempotentProduceTest.reportsARetryOfSequencesThatFormatVersion1StoredAsADuplicate` and `PartitionOffsetsTest.findsABatchWithinARunOfFormatVersion1ButNotWithinOneThatHasAChecksum`.

**Cost.** One more entry in the progress tables that format version 1 wrote.
