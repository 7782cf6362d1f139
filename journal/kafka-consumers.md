# Kafka consumers of streams that scale

## The problem

Only the Java client could read an `ordered` stream in a group. A `partitioned` stream gives up scaling and key pruning. Kafka's protocol needs a
fixed set of partitions, each with one sequence of offsets, while our segments split and merge, and siblings have no common order.

## Options

| Option | Outcome |
| --- | --- |
| An offset is the rank in the order (append time, segment id, offset) | Chosen. Along a key all three never decrease, and any node computes the same ranks from committed data |
| Offsets from timestamps | Needs the same merge, and lag and Spark's `maxOffsetsPerTrigger` stop counting events |
| Offsets from (epoch, segment, offset) | The second of two siblings would wait for the first's seal |
| Segment chains that the broker assigns to partitions | A fetched record is not a processed one, so key order breaks when Flink or Spark rewinds |
| A sequencer for each partition | A second quorum write for every append |

Only the first was built.

## Counting

A sealed segment passes its count to one successor, its heir, so a rank needs only the segments around a position (`TopicCounts`, `LineageCounter`).

The first design pinned partition boundaries for good and began a topic at its declaration. That would have refused `scale --merge-at` at a split key, which
works in earlier releases, and left out the history of existing streams. Two generalisations replaced both rules:

- A segment has a count for each partition that it overlaps, and other partitions' events leave gaps. Boundaries then only make offsets dense.
- Counts name their numbering. Segments of an earlier one, or of an earlier release, are counted backwards from the first segments that have it, so origins lie
  in the middle of their range. An upgrade, a change of the partitions and a restore all use this, and nothing is migrated.

Backward counts depend on the later segments. So partitions change only while no segment is pending, and a restore replaces a numbering entirely if its frontier
has a segment of an earlier one. A manifest's time comes from one store's clock, so a restore renumbers from twice the clock tolerance before it.

## Watermarks

The merge releases an event when every other segment has shown a later one, its end, or a later lower bound on its append times.

| Option | Outcome |
| --- | --- |
| The listener asks with `GetTailsAfterTime`, which logs the bound | Chosen. It existed for readers with an end time, so appends and pushes are unchanged. The answer has the segment's end, which orders it against pushes on another connection |
| Containers push bounds behind the events | Saves half a round trip, and adds state to every subscription. Not built |
| The controller's `AppendTimeBound` | A second old, and `confirm-clocks` can lower it, which would reorder delivered events |

At first, every segment that was behind the newest event got a request, so busy streams asked all the time. Segments of 16 MB/s have events in nearly every push, and now get one only after 6 ms of silence.
That was not measured by itself.

A full journal refuses requests, which would have stopped a partition behind an idle segment for a whole outage of the object store. It now admits bounds at doubling intervals.

Events with future append times wait for the clock. Raising the other segments' bounds to them would give every key of the stream, and of its containers, those wrong times.

## Memory

The segments of a connection share one reader. Events that wait in a merge hold its credit, which the segment that they wait for may need, so the merge returns
the credit when that segment has none. A reader for each segment needs no such rule, but each reader scans every entry of its container.

A busy container's window has up to 512 MiB, so one slice of each segment of all partitions takes several times a node's 256 MiB of read memory.

| Option | Outcome |
| --- | --- |
| A budget for each connection | The first version. By calculation, several consumers fill the node's memory with parts of their slices, and none proceeds |
| An equal share of one budget for every segment | Not built. Every slice would be decoded about five times, however many partitions there are |
| Turns with reservations (`MergeBudget`) | Chosen. A partition whose slices fit decodes them about once. One that does not fit discards the excess of each segment |

## Prefix topics

| Option | Outcome |
| --- | --- |
| Boundaries and counts of its own | Dense offsets, but adding one would renumber the stream or start without history. Not built |
| The stream's overlapping partitions, filtered by key | Chosen. The merge already drops other partitions' keys and leaves gaps |

Only clients of the Kafka listener resolve the name (`ClusterClient.createTopicScope`), so that no append, truncation or deletion can reach the whole stream through it.
The name extends the stream's, so rights by prefix need no change. A prefix cannot be changed or removed, since committed offsets are stored by name and would name other events.

## Measurements

The first runs had 300 segments and 75 to 330 s of CPU steal each. Delivery had a p99 of 72 to 152 ms, and history ran at 143 to 300 MB/s, for ten consumers no faster than for one.
On a quiet 32-core machine with 74 segments and fewer watermarks, one run had a p50 of 10.1 ms and a p99 of 20.9. History still ran at 237 to 258 MB/s.

| Change for history | Outcome |
| --- | --- |
| A read buffer of 128 MiB instead of 32 | 242 to 270 MB/s. The guess that decoding lacked parallelism was wrong, or not the limit |
| Counters in the merge | It returned its reader's credit whenever one segment waited, so the others ran ahead until they filled the budget of 170 MB. A node decoded up to 370 MB in a second in which it delivered nothing, and then discarded it |
| A credit for each segment, checked before a slice is fetched | Chosen. Ten consumers read all 10.3 million events at 658 MB/s from a cold start, against 100 before, and about a quarter of the decoding was wasted. Those two runs were on a busy machine, with 21% and 49% of steal |

A gate before the decoding would keep more slices prefetched, but those could then hold the budget that the awaited one needs. A partition with one segment keeps the shared credit, which hides the object store's latency better.

## A default for ordered streams

| Option | Verdict |
| --- | --- |
| Partitions by the hash of the key | Every partition would read all segments, and a segment would need a count for each. Lag and key pruning would be lost |
| Even ranges of the first byte | Real keys share a prefix, so one partition would get all events, and every stream would start with idle segments |
| Add partitions as the stream splits | Each change renumbers the offsets, so running groups would read their history again |
| One partition, and `--topic-partitions` divides the present segments on request | Chosen. The user needs to know no key |

## Administration

- **DeleteRecords** names an offset for each partition, but events expire by one time for the stream. So the start offsets are part of the `Topic`, and the listener hides what precedes them.
  A table would have avoided the controller, but belongs to one principal. The stream is truncated once every partition has one.
- **The greatest timestamp** is in no index. The last 1,000 records give a bound, and searches by time raise it.
- **Partitions of a `partitioned` stream** stay fixed. A native writer's resend would go to another partition, which has no entry for it, and be stored twice.

## Checks

`TopicActor` runs in half of the simulator's streams, with all kinds of seek, merges across partitions, changes of the partitions and budgets from 2 KiB. Its first 200 seeds found
one bug: a segment that had ended was finished only when it was first in the merge, so an idle sibling hid its successors' events.

On three processes, 300,000 events went through 93 scaling epochs and two node kills. kafkajs 2.2, Flink 2.0 with two restores from checkpoints, and Spark 4.1 with one restart each got every key
complete and in order.

A model tester found two more. After a change of the partitions, a group had no commit for an added one, so `auto.offset.reset=latest` skipped its unread events. A commit from before the change
now stands for those partitions (`ImpliedOffsets`). And a search by time that had outlasted its request answered the retry from its old end; it now continues to the present one.
