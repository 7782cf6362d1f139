# A batch without records made kafka-go read its topic again

**Found by** a model tester of outside specifications.

**Symptom.** A kafka-go 0.4.51 reader of a prefix topic with 25 records received 793.

**Cause.** After a batch without records, that client continues after the last record of the response, which it takes to be offset 0. The node sent such a batch for each gap at the tail.

**Fix.** A client that does not name its software gets no batch for a final gap. Its cursor keeps the gap, and its high watermark is its own position, so it sees no lag.
A control batch was rejected, since kafka-go would deliver it as a record.

**Test.** `PartitionCursorTest.keepsAnUnnamedClientBeforeAGapUntilARecordFollows`. The tester's script imitates the client.

**Cost.** After a reconnect of such a client, the node reads the gap after its last record again. kafkajs ignored the batch, so it did that before too.
