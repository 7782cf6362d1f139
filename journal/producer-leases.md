# One round trip for idempotent Kafka producers

## Problem

A batch for an ordered or hashed stream spans segments, and none of them can tell a gap or a reused sequence. The listener therefore wrote the batch's checksum to a
table, appended the events, and wrote to the table again. The three commits ran one after the other, and a table had one update in flight, so a batch waited for up to five.

The first write fenced other nodes and bound the sequences to the records. The second told a later node that the batch was whole.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Commit the whole batch in one container, and distribute it after the answer | Writes every event twice, and an acknowledged event would not be readable yet |
| Each container logs the batch's checksum with its part | A third sequence rule, and new state in checkpoints, handoffs and restores |
| Write the checksum beside the events, and the completion later | A table update for each batch remains. A later node still has to prove that the last batches are whole |
| Fence every container when the producer changes its node | Exact without clocks, but one unavailable container stops every change, and a fence does not say what was stored |
| A lease, and a lookup after a failure | Chosen. A batch costs nothing beyond its events |

## Design

An update of the table grants its session 2 s, and the sequences up to a limit that the table names: about 2 s of the producer's rate, and at most 65,536. It is renewed in
the background every 500 ms, and released when the producer is idle. Meanwhile the session checks sequences in memory.

A session that finds an unreleased lease asks all containers for the producer's fingerprints in that range, journals first.

| A batch at the new session | Answer |
| --- | --- |
| All earlier sequences are stored | It continues there. A batch that is stored whole is acknowledged without being sent |
| One of its sequences names another event | `OUT_OF_ORDER_SEQUENCE_NUMBER`, with nothing sent |
| It follows a gap | A timeout. If the gap is permanent and the batch is within the lease, it may be stored in part, so it is completed and gets `DUPLICATE_SEQUENCE_NUMBER` |
| It is older than the session, and no digest was saved | Its fingerprints are looked up |
| It starts an epoch | It waits until the old leases have expired, or their sessions have reported their end |

Exactly-once does not depend on the clock or on a complete lookup. The old session acknowledges only what is stored, segments verify resends by their fingerprints, and
a lookup that misses events causes only a timeout or the code above. The 2 s only keep a node from storing a batch of an epoch that another has already replaced.

A session that has lost the table cannot release its lease, so it reports in a second table how much of it it has used. A permanent gap waits up to 3 s for those reports.
The first version lacked them, and `KafkaDifferentialIT` failed: after any change of node, a gap was stored where Kafka refuses it.

A session's epoch is the version of its first update, so it needs no controller.

## Measurements

`bench ingest --payload telemetry --rate 600000 --target tierstream-kafka --routing ordered --kafka-set producer.compression.type=lz4` on a quiet 32-core machine: 12 Java producers with
`linger.ms=5`, and 4 Kafka consumers. Single runs of 15 s after 20 s.

| Version | p50, ms | p99, ms | Server cores | Of the containers; listeners; tiering | Bytes on the wire |
| --- | --- | --- | --- | --- | --- |
| Three round trips, plain values | 39 | 241 | 16.1 | 5.1; 4.9; 2.3 | 3,502 |
| Leases, and values packed by the listener | 9.0 | 29.8 | 12.0 | 1.7; 4.5; 2.5 | 2,328 |

The lease and the packing were not timed apart. The second row also has the [fewer watermarks](kafka-consumers.md#watermarks), and both include about 1,100 bytes to the consumers. A run of the
second design during which the host withheld 90 s of CPU fell 4 s behind for 15 s.

Native writers had a p99 of 13 ms beside Kafka consumers, and the producer's linger adds up to 5, so about 18 ms is the floor. The listeners' loops do the rest. In a profile of the busy
development machine, an event took them 0.9 µs to decompress and convert, 1.2 to copy and pack and 0.7 to send and acknowledge. By the code, it was copied to three new arrays. Fingerprints decode every value in tiering.

Two changes followed from that. Records are converted in reused buffers, and partitions get their leaders in turn, where a hash could give one of three nodes most of them. Neither has been measured, so the target of 20 ms is still missed.

## Costs

- A fingerprint object now has each event's sequence, in one to three bytes. Without it, a group that straddles the table's last sequence proves nothing.
- The first batch after 2 s of silence takes two round trips. A longer lease would lengthen the wait of a new epoch.
- If a node fails, and the events of its last 500 ms are tiered before the producer returns, the lookup needs the bucket. The table alone used to suffice.
- A lease covers one connection between two errors. `KafkaDifferentialIT` found that an old holder otherwise stores and acknowledges other records at sequences that a later one has used.
  A session also [waits for the lease of another node that still runs](bugs/returning-producer-reuses-sequences.md), since the producer can return to the same connection there.

## A batch that was stored twice

A model tester saw one batch stored twice, from a Java producer with a delivery timeout of 2.5 s during pauses of nodes. That run had no client log, so the case itself cannot be traced.

The client (4.4.0) has two ways to fail a batch at its delivery timeout. Its periodic check keeps the sequences of the other batches. But if an error or a disconnect reaches the batch before that check,
`Sender.completeBatch` takes the failure for a refusal, starts an epoch, and renumbers every unanswered batch of the partition. `KafkaContract` forces this with a proxy that drops responses: Kafka 4.4.0,
a partitioned stream and an ordered one all store the last batch twice. With a longer delivery timeout, all store it once.

To look for a second cause, nine Java producers wrote to an ordered, a hashed and a partitioned stream through 210 pauses of one or two nodes, of 1 to 3 s, with delivery timeouts of 1.2 and 2.5 s. A copy of the client
logged each batch's attempts and the cause of each new epoch. Four batches were stored twice, each after the client's own request timeout had taken that path. No other record was, none that was
acknowledged was missing, and no key was out of order. The epochs that followed our `OUT_OF_ORDER_SEQUENCE_NUMBER` duplicated nothing. A node's disconnect after a pause and its timeout at a gap, which Kafka
does not send, started some epochs by the same path, without a duplicate in these runs.

Those runs found [a livelock](bugs/short-request-timeout-livelocks-new-epoch.md) instead.

## What the simulator found

- Refusals during a lookup took no time, so a producer used up its attempts before the lookup ended. They now wait for it.
- One of 300 seeds skipped a gap that the old node had filled under its lease, after the new one had looked. Nothing was lost, but the epoch got `DUPLICATE_SEQUENCE_NUMBER` from then on.
  A gap now counts as permanent only after a new lookup.
- One seed with killed listeners used up its attempts at a session whose update was stalled. A refusal now waits for the earlier batches.
