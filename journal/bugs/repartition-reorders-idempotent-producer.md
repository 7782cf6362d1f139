# A change of the partitions reordered the keys of a running Kafka producer

**Found by** a model tester of connectors.

**Symptom.** From 12 to 16 partitions under 80,000 records/s, 107,819 records were stored behind a later one of their key. Groups also read all history again despite their commits.

**Cause.** The client hashes keys over the count in Metadata. A key's earlier records wait in one partition's batches, while later ones go to another, and nothing orders the two.

**Fix.** The controller's leader refuses the change while the topic is in use (`PartitionChanges`). It asks every Kafka listener for the open connections that have produced to or fetched from the topic, and for its
groups' members, and one of them for the commits of all principals. The client asks before it splits segments, so a refusal changes nothing. The leader checks again before the command, which also covers earlier clients.
For 3 s after such a connection has closed, and for 10 s after a listener has started, the answer is retryable, so the command waits for clients that are reconnecting.

| Rejected | Why |
| --- | --- |
| A new topic id | It lets a client accept the count, and orders nothing. |
| The producers' leases in the tables | Only idempotent producers have one, for 2 s, and an idle producer has the old count too. |
| A lease in a table for every reader and producer | Journal writes for each topic and listener, for a rare command. |
| A check in the client | A stream's admin cannot see the groups of other principals. |
| Counting Metadata requests | `kafka-topics --alter` sends one just before the change. |

**Limit.** A producer [without such a connection is not seen](idle-producer-keeps-partition-count.md).

**Tests.** `KafkaRepartitionIT.partitionsChangeOnlyAfterTheKafkaClientsHaveStopped` and the two tests of reset policies there, and `SecuredPartitionChangeTest`.

**Cost.** The change needs stopped clients, deleted commits, and an answer from every Kafka listener. Three messages and one service are new at level 5. Each Produce and Fetch has one more set lookup for each topic, which was not measured.
