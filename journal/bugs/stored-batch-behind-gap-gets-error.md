# A stored Kafka batch behind a permanent gap is answered with an error code

**Open.** Found by reading the [fix that introduced it](reserved-batch-behind-gap-waits.md).

**Symptom.** An idempotent producer of an ordered or hashed stream gives up a batch, and repeats the next one, which may be stored in part. That batch and the rest of its epoch are stored, and answered with
`DUPLICATE_SEQUENCE_NUMBER`. The Java client and librdkafka take that as a success. Another client can report errors for stored records.

**Cause.** A batch is not atomic across segments, so neither of Kafka's answers is safe. No fix was built; these were considered:

| Option | Why not |
| --- | --- |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | The producer renumbers the batch, and its stored part is stored again. |
| A success | librdkafka takes it for the skipped batch too. |
| A success, except for librdkafka | Any other client that acknowledges earlier batches would then report a lost batch as stored, which is worse than an error for a stored one. |

**Test.** `KeyedProduceTest.answersNoStoredBatchWithAnError`, which is expected to fail.
