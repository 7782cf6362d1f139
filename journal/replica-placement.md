# Replica placement by space and write rate

**Problem.** A log wrote to its owner's journal and that node's two successors, whatever they held. The load is [packed on few stores](container-packing.md), so one journal could get
every event. In an outage of the object store, writers were [paced after a quarter of the sized time](bugs/packing-defeats-journal-sizing.md), and on 24 servers journals were written at 0 to 141 MB/s.

**The limit.** Pacing starts at 65% of the space outside the recovery reserve, which is an eighth of the smallest journal and a sixteenth from 256 MiB on. So perfect placement
reaches 87.5% or 94% of `capacity × 0.65`, and the manual now uses 0.6. Each of three zones holds a whole copy. With one of four nodes down, a zone has 75% of its space, and with one
of eight 87.5%. No placement changes that without giving up a copy or a zone, so the formula counts the nodes that remain.

## How owners learn the loads

Only the last option was built.

| Option | Verdict |
| --- | --- |
| The reports of a log's own replicas | They say when to leave, but not where to go |
| Each log probes all nodes | A connection, and with TLS a handshake on the container's thread, for each log and node |
| The scaling poll passes on what containers report | A journal that all logs have left is not reported |
| Heartbeats | A node adds its `JournalLoad`. The leader sends all of them with its acknowledgement every 500 ms, and with every heartbeat while one is half full |

That needs no connection, and no packet while journals are under half full. A cluster in which every journal holds every log sends no loads. Without loads for 3 s, as under a leader
of level 4, logs stay where they are.

## Rules

`ReplicaBalancer` replaces one replica in each roll, so the other two keep committing. The target is drawn from all nodes that qualify, in proportion to free space over write rate.
Taking the best would send all logs of a journal to one node, since they decide in the same tick.

| Reason | Source | Target |
| --- | --- | --- |
| Space | Under 45% free. Replicas request truncation at 50%, so a journal whose tiering keeps up rarely gets there | Twice the space above the pacing level, and at least 1/64 of the capacity more; 1/16 if both are paced |
| Write rate | A remote replica at over 64 MiB/s, of which the log causes an eighth. Checked at random intervals of 2 to 6 s | Over 55% free, and with the log under 80% of the source's rate |
| Locality | A remote replica, 10 s after the log has left its own node | The local journal, once it has 55% free |

Below 64 MiB/s, logs that share a journal also share its disk writes, so spreading them would add writes. That threshold is a judgement, and was not tuned.
A failed replica is replaced as before, except that journals under 45% come last. Low priority is paced at 50%, so on a filling journal it is paced until its log moves.

## Repair

`Repairer` ranks its targets in the same way. Two defects showed on reading it, which full journals would have made common:

- Adjacent extents are merged, so one can exceed the free space of every node. Each target would take a part, refuse the rest, and keep that part for nothing. The extent is now divided where the copy stopped.
- A node that refused one copy was avoided for all extents in the next round, so those that it held were copied to other nodes. It now keeps them.

Among journals under 45%, those that accept the most bytes come first, and [nodes that have refused come last](bugs/repair-skips-large-journal.md).

## Results

In the simulator: the percentage of `nodes / 3 × capacity × 0.65` that was appended before the first paced or refused batch, over seeds 1 to 3. The clusters have three zones, and journals of
16 MiB (64 MiB on three nodes) with an eighth reserved. The uneven load is four streams at 16:6:2:1. A node that fails in the middle is the fullest one.

| Nodes | One stream | Uneven | A node down throughout | A node fails in the middle | It fails and returns | Limit with a node down |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 89 | 89 | 89 | 89 to 90 | 89 to 90 | 87.5 |
| 12 | 86 | 86 | 64 to 65 | 67 to 70 | 70 to 79 | 66 |
| 24 | 86 | 86 | 75 to 76 | 75 to 76 | 77 | 77 |

Events take a little less than the formula's 1,050 bytes. Without the loads, the cases of `JournalSizingTest` fall to 22% on 12 nodes and 11% on 24. A log opens 16 to 28 sessions until all journals are full.

On processes, one run each, on 11 cores of a busy machine, with tmpfs:

| Run | Result |
| --- | --- |
| 12 journals of 128 MiB, 4,500 events/s of 1 KB | Paced after 59 of 74 s (81%). The report of the bug had 15 to 16 s |
| 9 journals of 768 MiB, 150,000 telemetry events/s, the emulator stopped for 24 s | 34 moves, and no refusal. The p99 of each 5 s was 6.0 to 8.6 ms, against 6.8 and 8.0 before the outage. The longest append took 30 ms, against 19. The p99 was 101 ms while the backlog drained |
| 9 nodes, 350,000 telemetry events/s, steady | No move, since no journal exceeded 59 MB/s. 21,400 disk writes/s, against 22,400 in the earlier build. From second 20 to 40, the p99 of each 5 s was 13.8 to 21.6 ms, against 9.5 to 14.1; that difference is unexplained, and was not repeated |

Moves for the write rate have run only in the simulator, where `ReplicaBalancerTest` spreads three logs from three journals to nine and then sees no further move. Their effect on latency is unmeasured.

**Wrong guess:** that placement alone would pass the earlier form of `JournalSizingTest`. Its journals of 64 MiB, which no node accepts, reserve a quarter, so pacing must start at 75%.
Three nodes passed only because it tolerated pacing, and twelve stalled at 77%. The test now has the proportions of 128 MiB, and fails at the first paced batch.
