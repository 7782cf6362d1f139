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

A full journal refuses requests, which would have stopped a partition behind an idle segment for a whole outage of the object store. It now admits bounds at doubling intervals.

Events with future append times wait for the clock. Raising the other segments' bounds to them would give every key of the stream, and of its containers, those wrong times.

## Memory

The segments of a connection share one reader. Events that wait in a merge hold its credit, which the segment that they wait for may need, so the merge returns
the credit when that segment has none. Above a budget, it stops the segments that exceed their share, and reads them again later.
A reader for each segment needs no such rule, but each reader scans every entry of its container.

## Checks

`TopicActor` runs in half of the simulator's streams, with all kinds of seek, merges across partitions, changes of the partitions and budgets from 2 KiB. Its first 200 seeds found
one bug: a segment that had ended was finished only when it was first in the merge, so an idle sibling hid its successors' events.

On three processes, 300,000 events went through 93 scaling epochs and two node kills. kafkajs 2.2, Flink 2.0 with two restores from checkpoints, and Spark 4.1 with one restart each got every key
complete and in order.
