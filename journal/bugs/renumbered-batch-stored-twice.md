# A Kafka producer's renumbered batch is stored twice

**A limit that [Kafka has too](../../docs/kafka.md#limits-that-kafka-has-too).** Found by a model tester; [the runs](../producer-leases.md#a-batch-that-was-stored-twice) are recorded separately.

**Symptom.** At its delivery timeout, an idempotent Java or librdkafka producer sends its unanswered batches again under a new epoch. Those that were stored are stored twice.

## Proof

Take a batch that is stored under epoch 0, whose answer the client has not read. In one history the client renumbers it. In the other, the client reads the answer, starts an epoch for
another reason, and the application sends equal records with the same timestamps. The broker receives the same bytes in both, and must store them in the second. So it stores them in the first.

A broker can only make the client's path rarer. This server has two answers that Kafka does not send, and each alternative leads to the same path:

| Answer | Alternative | Result |
| --- | --- | --- |
| `REQUEST_TIMED_OUT` at a gap | Kafka's `OUT_OF_ORDER_SEQUENCE_NUMBER` | Also an error, and it starts an epoch before the delivery timeout too |
| A disconnect after a pause | No answer | The client disconnects at its request timeout, which caused all four duplicates of those runs |
| | Run the requests that waited | Stores batches that the client [may have renumbered](librdkafka-duplicates-after-timeout.md) during the pause |

The table is by reasoning, and does not show that duplicates are no more frequent than on Kafka. The last alternative would avoid the disconnect for a client that has given up nothing, which the node cannot know.

**Test.** `KafkaContract` forces the duplicate here and on Kafka 4.4.0.
