# The Kafka listener

Kafka's protocol assumes things that the native path does not: a batch is stored whole and at consecutive offsets, a
producer's sequences have no gaps, the client chooses the partition, and offsets never restart. This records how each was met.
The alternatives below were rejected by reasoning; none was built.

## Offsets along a chain

Either a successor's offsets start where its parent ended, or every segment starts at 0 and carries a base offset. The first
changes every reader, the slice index and the chunk format. The second adds one number to the handoff and the checkpoint, so it
was chosen. Summing the lengths of the chain would need no stored number, but retention removes the start of the chain.

A Kafka producer can put any key in any partition (null keys, librdkafka's CRC32, custom partitioners). So routing bytes cannot
come from the record: a store gives every event of a partition its segment's start (`KeyRouter.ofSegment`). The price is that
`read --key` scans all partitions.

## Produce to a partition

The first plan was a native `StreamWriter` with caller-supplied sequences. It fails in three ways:

- The writer cuts batches at request limits and probes with 4 KiB, so another writer's events can land inside a Kafka batch,
  and `baseOffset + i` is then wrong.
- Native deduplication allows gaps, because one writer owns its order. A Kafka producer does not: with batch 5 in flight to a
  paused node, it sends batch 6 to the new leader. Storing 6 would turn the retry of 5 into a "duplicate".
- Only the segment can answer a retry through another node with the original offset.

So the check is in the segment, behind one request, `AppendToPartitions`. It writes the same blocks and writer entries as a
native append. The native path pays one null check for each block. Batches without a producer id get the listener's own
sequence, so that its retries after a move neither reorder nor repeat them.

Batches are converted, not stored as received. A second block kind would save the conversion, but native readers, Parquet
chunks and SQL would each need to understand it.

## Produce by key

Here a batch spans segments, and the greatest stored sequence says nothing about earlier ones. Accepting whatever comes first
on a new node loses records in the case above. The listener therefore writes the producer's progress to a table before it
acknowledges, which costs a second commit.

A segment fences only the sessions before one that has written to it. So a node with an old session stored a batch of a superseded
producer epoch in another segment, and then answered its retry with `INVALID_PRODUCER_EPOCH`. The progress is now also read before each
batch, which costs a third round trip to the journal; the reads are pipelined, and their latency was not measured. The read does not
exclude an epoch that starts between it and the append. That batch is concurrent with the new epoch, and segments keep each key's order.

[Leases](producer-leases.md) have since removed both extra round trips.

Producer ids were first the controller's session epochs. A cluster that is restored from its bucket counts those from 0 again,
so an id now includes a hash of the cluster id.

## Gaps in a producer's sequences

A gap first got `OUT_OF_ORDER_SEQUENCE_NUMBER`, as in Kafka. `KafkaFaultIT` failed once: 59 ms after a batch had timed out at a paused
node, librdkafka 2.0.2 stopped on that error for the *next* batch. Its retry backoff is 100 ms, so it had not sent the retry. The guess that
progress was recorded late was wrong. In librdkafka's source, the old leader's thread lowers the in-flight count before it queues the batch
again, and the new leader's thread reads the count after it has taken the queue. From 2.3 on the error starts a new epoch instead, under
which the timed-out batch would be stored twice.

| Answer to a gap | Result |
| --- | --- |
| Always retryable | A producer whose state has expired, or that has abandoned a batch, stalls until its delivery timeout. Not built. |
| `UNKNOWN_PRODUCER_ID` without state | Fatal in librdkafka for any batch that was retried. Not built. |
| Accept any sequence without state, as Kafka does | Loses a producer's first batch if the second overtakes it. Not built. |
| Retryable twice, then `OUT_OF_ORDER_SEQUENCE_NUMBER` | Duplicates in 7 of 100 seeds of `RandomizedProduceTest` on a partition. Any node forwards, so old copies of the abandoned batch and its successors can be stored while the producer renumbers them. |
| Retryable twice, then skip the gap | Chosen |

Producers retry in order, so a batch that returns twice with no earlier one between has no predecessor left. For a client that breaks this
rule, the sequence after the gap is stored, and earlier ones are refused instead of acknowledged as duplicates. A partition keeps it in the
low bits of the writer's epoch, which needed no new stored field.

## Reused sequences

The first version took every batch with stored sequences for a retry. kafkajs rewinds the sequences of all partitions in a request
when one is refused, and franz-go reuses them after `NOT_LEADER_OR_FOLLOWER`, which was also the answer to a timeout. Both lost acknowledged records.

| Option | Result |
| --- | --- |
| Require the bounds of one of the last 5 batches, as Kafka does | Still drops a rewound batch of the same size. `KafkaDifferentialIT` shows Kafka doing so. |
| Also compare a CRC-32C of the whole batch | Refuses every retry of kafkajs, which sets new timestamps. Found in its source; not built. |
| Bounds, and a CRC-32C without timestamps | Chosen. A partition computes it from the logged block, so the log has no new field. |

The last batches were kept for 1,024 producers and 5 minutes, when they only supplied an offset. A forgotten one now means a refusal, and
then a duplicate under a new epoch, so they last as long as the writer entry. By key, a part of a batch can be stored without any
progress, so the checksum must be durable first. That write replaced the read before each batch, and the round trips stay three.

Skipping a known producer's gap, chosen above, was wrong: librdkafka takes a success for that of all earlier batches, so one wrong guess that
a gap is permanent acknowledges missing records. The duplicates that spoke against the error came from delayed copies. The epoch is now
ended in the log before the error is sent, so that no copy can be stored. A reserved batch behind a gap in a keyed stream may be stored in
part, so it keeps timing out until the producer gives it up.

Two of 100 seeds of the rewinding producer then found a batch that was refused and stored: the listener had sent it again after a lost
response, and the producer had moved on meanwhile. A refusal after a repeated request is now reported as an unknown outcome.

## Offsets after a restore

Removing group members, described below, left consumers with their own offsets to skip new records silently. Of the two remedies, the jump
in the offsets was chosen after all, because Flink and Spark store no leader epochs. An offset in the skipped range leads to the next record.
`OFFSET_OUT_OF_RANGE` would be a silent skip again under the default `auto.offset.reset=latest`. An empty batch moves a bounded reader to the end.

## Errors without a message

Flink's reader ignores the `IllegalStateException` that the Java consumer makes of `INVALID_TOPIC_EXCEPTION`, and Spark never fetches while the
latest offset stays 1. Neither Fetch nor ListOffsets has a field for a message. The only text that the Java consumer copies into an exception is the
name of an unauthorized topic, so the cause is sent as one. The admin client only logs it.

## Groups

An internal offsets topic needs compaction, and its coordinator could not start while the bucket is down. Tables in a
container's checkpoint need neither. Their cost is that every checkpoint of container 0 repeats them, hence the 32 MiB limit.
Containers are added as the cluster grows, so spreading groups by hash needs a directory, which does not exist yet.

The first limit was one number for the container. A full one refused every rebalance that added a member, every principal's new
groups, and the progress of each new keyed producer in container 0. An owner (a principal, or without security the kind of
table) now gets a fraction of the space that the others have left, and new tables are refused before existing ones. Fixed quotas
would waste most of the space in a cluster with one principal. With security, a principal's groups and producers share its part.

After a restore, a running consumer's position can be beyond the restored end. Kafka's remedy is the leader epoch, and the cluster's
generation looked like one. It was not built: librdkafka 2.6.1 ignores a new leader unless the epoch has grown, and the nodes here choose
leaders without agreeing. A jump in the offsets would show as a huge lag. Instead a member id ends with the cluster's id, and a restored
cluster removes other members, which then fetch the corrected offset. Java clients later got an epoch for another purpose: see
[kafka-consumer-skips-recreated-topic](bugs/kafka-consumer-skips-recreated-topic.md).

## Memory

The first listener counted fetched events only after they were decoded, and let each connection start one produce request
whatever was in flight. Unread responses and incomplete frames, up to 16 MiB each, were not counted at all.

- `ReadMemory` is one budget for the HTTP and Kafka readers of a node. Slices wait before the fetch, so that a waiting reader
  holds nothing, and again before decoding. One reservation of the decoded size at the fetch would be simpler, but a stalled
  reader's compressed read-ahead would then count about eight times.
- `ProduceMemory` delays requests instead of refusing them, because a refusal reorders a producer without idempotence. It
  counts by topic, since otherwise one stream over its quota would take the memory of all.
- Kafka sockets joined the native port's `StallMonitor`.

One node with a 2 GiB heap on 16 busy cores; one run each. The time is that of a `kcat` which reads 62 MB of tiered records meanwhile.

| Stalled clients | Before | With the three changes | And bounded tail windows |
| --- | --- | --- | --- |
| 1,000 fetches of tiered records, never read | No end in 40 s | 7.2 s | |
| 1,000 fetches of untiered records | | **Out of heap** | 4.1 s |
| 500 requests that stop after 15 MiB | Out of direct memory | 2.5 s | |
| 3,000 batches of 1 MB for a stream with a quota of 1 MB/s | Out of heap | 1.5 s | |
| 1,000 HTTP reads of tiered events | | 13.7 s | |
| 1,000 HTTP reads of untiered events | 1.6 s, with 1.9 GB of heap in use | No end in 40 s | 19.6 s |

The guess that dropping read-ahead at the limit would bound tail events was wrong: the workers decoded every consumer's 8 MiB of
credit faster than the loop counted it. Windows now shrink with the number of readers, and at most 32 decoded results wait for
the loops. The last row is the price of one budget: stalled HTTP readers can delay a Kafka consumer's tiered reads.

## What went wrong

- **A search by time found nothing in all but the last partition.** Its end cut was a `SegmentMap` of one segment, which
  counts as current only if its range is unbounded. The test used a topic with one partition. A Flink job that started at a
  timestamp showed it, by silently starting three of four partitions at their end. The tests now use several.
- **A damaged snappy batch threw an `Error`**, which no handler caught, and snappy-java allocates whatever length a block states.
  The first run of `ProducedBatchTest` found it. The lengths are now checked before decompression.
- With `TRANSACTIONAL_ID_AUTHORIZATION_FAILED` the Java client drops the server's message. With `UNSUPPORTED_VERSION` it shows it.
- An error in ListOffsets for a stream that is not partitioned would be retried by the Java consumer, so the error is in Fetch.

## Search by time

Only append times are indexed. The first version started each search 10 s before the requested timestamp, so it missed records whose
timestamps were further ahead, where Kafka returns the first record at or after it. Two other options were not built. An event time
in every index entry would change the tree for all streams. One number for each partition, the greatest lead, would let a single
record lengthen every later search. A partition instead keeps three bounds on such records (`FutureEventTimes`), and only a search that
one of them can answer starts earlier. The cost is one pass over the record headers of a partition's block, which was not measured.

## Runs by hand

On a local cluster of three nodes, with programs from Maven Central and Debian.

| Program | Run | Result |
| --- | --- | --- |
| `kafka-tools` 4.4.0 `TopicCommand` | create, list, describe, delete; `--alter --partitions` | Work; "The node does not support CREATE_PARTITIONS" |
| `ConsumerGroupCommand`, `GetOffsetShell`, `ConsoleConsumer` | list, describe, state, reset offsets, delete | Work, with lag 0 after a full read |
| `VerifiableProducer`, `VerifiableConsumer` | 50,000 records, 4 partitions | All acknowledged; committed offsets sum to 50,000 |
| `ProducerPerformance`, `ConsumerPerformance` | 200,000 records of 1,000 bytes | All sent and consumed; the machine was too busy for a figure |
| Flink 2.2.1, connector 5.0.0-2.2 | Bounded `KafkaSource` from a timestamp, parallelism 3, checkpoints, at-least-once `KafkaSink` | 50,000 distinct records read and written; offsets committed |
| `kcat` 1.7.1, librdkafka 2.0.2 | `SASL_SSL`; 100,000 records to 2,000 partitions; a `cooperative-sticky` group; 20 concurrent readers of 100 MB of tiered records | Every record, for every reader |
| `kcat` with librdkafka 2.0.2 and 2.14.1 | A group member that is suspended during a restore | Reads 3 new records at its old position, loses its membership, then reads all 8 |
| kafkajs 2.2.4 | 2 records; 5 with an oversized one for another partition; then 3, 4 and 5; on a partitioned and an ordered stream | 0.1.0 acknowledges 5 records that it lacks. Now the last three sends get `OUT_OF_ORDER_SEQUENCE_NUMBER`. |
| franz-go 1.22.1, built without lz4 | A delivery timeout of 5 s, while two nodes are paused for 20 s | 0.1.0 acknowledges 5 records that it lacks. Now all 14 are acknowledged and stored once. |
| Flink 2.2.1 and Spark 4.3.0 | Reading an ordered stream | With 0.1.0, no error in 40 and 60 s. Now all fail. From the earliest offset, Flink's exception names the cause; from the latest, it is an `InvalidTopicException`. |
| kafkajs 2.2.4 | 3,048 producers in 22 s, one record each, to an ordered stream | All stored. The live heap of three nodes grew by 5.9 KB for each, hence the estimate of 8 KiB. |
| Kafka 4.4.0 brokers | `KafkaDifferentialIT`, 20 seeds of 60 steps | Kafka gives every scripted answer |
| librdkafka 2.14.1, from conda-forge | `KafkaIT` and `KafkaFaultIT` | Pass |

## Speed

`bench ingest --target T --rate R --duration 10s`: 1 KiB records, three nodes with journals on one ext4 disk, the emulator on
tmpfs, and everything on 16 of 32 cores. Builds kept the other cores and the same disk busy, less so in the later runs, so
compare only neighbouring rows. Every run is listed, in order; none had a violation.

| Target | Records/s | p50 ms | p99 ms | Server cores | Note |
| --- | --- | --- | --- | --- | --- |
| tierstream | 200,000 | 9.0 | 23.2 | 5.8 | First version |
| tierstream | 400,000 | 14.8 | 69.6 | 7.8 | |
| Kafka, fsync | 50,000 | 24.1 | 71.7 | 3.3 | |
| Kafka | 300,000 | 6.8 | 43.0 | 7.2 | |
| tierstream | 300,000 | 7.7 | 29.1 | 6.7 | |
| tierstream | 200,000 | 6.1 | 14.8 | 5.1 | Fetched batches encoded into the frame; profiler attached |
| Kafka | 200,000 | 6.0 | 30.1 | 6.1 | |
| tierstream | 200,000 | 6.1 | 21.2 | 5.0 | `-Xms1g`: no gain |
| Kafka, fsync | 25,000 | 19.1 | 35.8 | 3.2 | |
| tierstream | 200,000 | 3.7 | 10.4 | 7.2 | `linger.ms=1` instead of 5 |
| tierstream | 300,000 | 6.0 | 13.8 | 5.9 | From here, with the transport's new buffer pool and poll moderation |
| Kafka | 300,000 | 6.0 | 29.1 | 6.1 | |
| tierstream | 400,000 | 7.4 | 17.3 | 6.2 | |
| Kafka, fsync | 50,000 | 18.9 | 54.8 | 3.2 | |
| tierstream | 200,000 | 5.8 | 13.0 | 5.1 | |

The gain of the encoding change cannot be separated from the machine's load. A profiling attempt at 30,000/s on the busy cores
was starved (p99 2.7 s) and says nothing. At 200,000/s the listener's threads are 29% of a node's CPU samples: a sixth of that
is `send`, and decoding produced batches and encoding responses are 7% each. The guess that the listener's heap garbage
dominates was wrong; collector threads are under 1% of the samples.

In the first 10 s of the first run, p99 was 125-140 ms, because the listener's code was cold. A node with `kafka.port` now ends its
warm-up with a Java producer against a private listener. It sends only 2,000 to 3,000 records on a busy machine, so it mainly loads classes. A first comparison at 10,000
records/s showed no gain (p99 of the first 6 s: 62 and 63 ms with it, 92 and 55 ms without). The second used a warm producer, 100,000
records/s of 1 KiB, new three-node clusters on tmpfs and 16 cores, and alternating runs. The warm-up stays.

| p99 in ms | First second | Second second |
| --- | --- | --- |
| Without | 401, 405, 363 | 13, 23, 10 |
| With | 22, 19, 60 | 10, 10, 9 |

## The resulting rules

### Partitioned streams

A partition is a chain of segments that never splits or merges. The controller moves it to balance load, and
`stream move NAME --partition N` does so at once. Offsets are dense except at a restore, and continue across moves, failovers, tiers and
truncation. A native reader's position is still a segment and an offset from 0 within it.

Metadata names the node that owns a partition as its leader. Any other node forwards requests, so a move causes no error;
clients follow it at their next metadata refresh. A client notices a killed node at once, and a paused one after its
`request.timeout.ms` (librdkafka: `socket.timeout.ms`). Without idempotence, a change of node can reorder or repeat batches,
as in Kafka.

`OFFSET_OUT_OF_RANGE` is sent only for an offset that has expired, or that is beyond an end which the owner has confirmed with
a journal quorum. While a partition recovers or the bucket is unreachable, fetches are empty or fail with a retryable error.
A high watermark that equals the consumer's position is at most 2 s older than the request. Otherwise it is sent as unknown.

After a restore from the bucket, new records start at least 2^40 offsets after the restored end, so no offset ever names
two records. A consumer at the offset of a lost record continues with the first new one, wherever it keeps its position. Until then, its lag
includes the skipped offsets. The skip now also depends on the cluster; see [tier-journals](tier-journals.md#what-a-restore-still-does).

### Ordered and hashed streams

This was the first design. [Kafka consumers](kafka-consumers.md) have since replaced its partition count and its refusals.

Such a stream shows `kafka.keyed-partition-count` partitions, which only spread producers over the nodes. Each record is routed
by its key, so the stream splits and merges as usual, and a producer's records keep their order for each key. Responses carry
offset -1. A batch is not atomic: readers can see a part of it before the rest. An idempotent batch takes three round trips to the
journal instead of one. Read the stream with the native client.

Kafka consumers fail on such a stream. The Java consumer's exception says that they need `routing=PARTITIONED`. Kafka's admin client, through which
Spark and Flink look up the latest offsets, throws `InvalidTopicException` and logs that cause as a warning. Other clients get `INVALID_TOPIC_EXCEPTION`
(code 17) at their first fetch.

### Retries and errors

An idempotent batch is acknowledged only if its records are stored. A retry must have the sequences, keys, values and headers of one of
the producer's last 5 batches in the partition, or of the last 5 before a recent change of connection. Timestamps may differ.

| Answer | Meaning |
| --- | --- |
| `REQUEST_TIMED_OUT` | The batch may be stored; send it again. If the node could not reach the partition, it also closes the connection, so that the client looks for another leader. |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | The sequences belong to other records, or follow a permanent gap. The producer needs a new epoch. The Java client and franz-go start one, and kafkajs needs a new producer. |
| Any other error | This attempt has stored nothing. |

A batch whose predecessor is missing gets `REQUEST_TIMED_OUT`, since the predecessor may be at another node. If it arrives a third time
without an earlier batch, the gap is permanent, and the epoch takes no further batch. Only a producer of which nothing is known may start at any
sequence, as in Kafka, and its first batch too is stored at the third arrival.

### Design

```
 Kafka client ──▶ listener (modules/kafka) ──▶ client state machines ──▶ container, in this process or on another node
```

The listener keeps nothing that a crash could lose.

- **Produce.** The segment accepts a batch only at the producer's next sequence, stores it as one block, and returns its
  offset. It uses the writer entries of native deduplication and the checksums of the last 5 batches, which follow the chain.
- **Produce by key.** Kafka's sequence becomes a caller-supplied sequence of a native writer. A table holds the producer's progress:
  each batch's checksum is written before its records, and its completion before the acknowledgement. From these another node learns where it may continue.
- **Fetch.** Each connection has a segment reader that runs ahead of the consumer.
- **Groups.** A group's coordinator is chosen among the running nodes by hash. The generation and the offsets are in a table,
  so a new coordinator continues without a rebalance, and a replaced one's updates fail.

A *table* is a small map in a container's log and checkpoints, with compare-and-set.
