# kafkajs loses acknowledged records when a node dies

**Open; a defect of the client.** Found by a model tester of the connectors.

**Symptom.** An idempotent kafkajs 2.2.4 producer sent 50 keys in each `send()`, and one node was killed. 15 records of resolved calls were missing. Three Kafka 4.4.0 brokers lost 51 in the same way.

**Cause.** By reading: kafkajs splits a `send()` by leader, and its retry skips every broker id that has answered. The dead node's partitions move to such a broker, so no running node receives their records. 2.2.4 is its latest release.

| Option, not built | Why not |
| --- | --- |
| Keep the dead node's id as the leader, with another node's address | Every client would see brokers that do not exist. A partition's leader also changes when its segment moves, so ids would have to be fixed for each partition, which costs every client a network hop. |
| Name one leader for all partitions, only to kafkajs | It sends no software name, and applications set its client id. |

The [manual](../../docs/kafka.md#retries-and-errors) gives a remedy: one partition in each `send()`. With it, the tester's script found no missing or repeated record in 3 of 3 runs.

**Test.** `LeaderChangeTest.retryReachesEveryPartitionOfAKilledNode`, which is expected to fail. It applies the client's rule to our choice of leaders, and does not run the client.
