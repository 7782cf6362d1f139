# Scaling across machines

[`docs/fleet.md`](../docs/fleet.md) has the main figures. Servers have 4 cores unless a section says otherwise. Every row here is a single run.

## Whether 20 ms is possible there

| Servers | Events/s | p99 ms | Note |
| --- | --- | --- | --- |
| 24 with 2 cores | 240,000 | 207 | The node took 0.5 of 1.4 busy cores |
| 6 with 4 cores | 72,000 | 50 | |
| 6 with 4 cores | 30,000 | 31 | A bare TCP round trip had a p99 of 12 ms |

At a third of the planned rate for each server, two round trips alone exceed the target. More servers would not meet it.

An upload is a burst of 64 MB on the link that appends use. With each emulator capped at 30 MB/s, the p99 at 72,000 events/s was 48 ms, between
uncapped runs of 84 and 76. CPU steal was also lower in that run, so it decides nothing. Pacing uploads in the node was not built.

## Random replica placement

The first run on 120 servers held 2,000,000 events/s for 90 s and then fell behind. Random placement is even only on average: servers
received between 22 and 172 MB/s. The controller's leader, which also owned a container, had a mean commit time of 163 ms against a median of 14.

Owners now take their successors on a ring (5cf76e0). Six servers then received 44 to 48 MB/s, against 38 to 68. The ring stays even without
a dead node, and needs no load reports. Large runs now have voters of their own.

## A slow machine attracted load

On 24 servers at 400,000 events/s, three machines lost 1.0 to 1.6 cores to CPU steal, and keys stalled for 73 s. A saturated store accepts less
than it is offered, so it looked lightly loaded, and received the successors of further splits and moves.

Each load report now has a sample of the commit latency, and the controller lowers the capacity of an outlier (8e71a09). On the same
machines, two of the three dropped to half of the others' load. The p99 was 106 ms, and the longest stall 926 ms, at a kill. Their steal was lower
in that run, at most 0.8 cores. A store counts with its fastest container, so one idle container hides its congestion.

## A slow emulator

The second run on 120 servers fell behind for good after about 260 s. One of 30 two-core emulators was saturated, with 97 open uploads against about 3 on
the others. Uploads to it failed and were repeated, so it received 110 MB/s instead of 61. Windows commit in order, so journals filled and writers were paced.
That run was not combined, and so not verified.

The third run left out the slow emulator machines and had 34, 15 of them with four cores. The product was not changed for it: choosing the bucket by its
uploads in progress remains to be built.

## A null argument after zstd's native call

With telemetry, 4 of 16 generators failed within one second of each other: a parameter of `ZstdCompressCtx.compress` was null after the native
call, although the method had dereferenced it before. Only the JVM (25.0.3) can do that. The suspected cause is a scalar-replaced buffer that a deoptimization
did not restore. Two small programs did not reproduce it.

The buffers now escape to a field, and nodes run without `ReduceAllocationMerges`. After that, 0 of 20 generators failed, with the code change alone.

## Telemetry on 6 and 24 servers, and Kafka

### Method

These runs are of commit `504d9307`, on the same kind of servers and with the same node settings as on release 0.1.0. Six servers had 12
generators with 8 cores and 4 emulators. 24 other servers had 24 generators, 12 emulators and 3 voters of their own. The two clusters ran at the
same time. Each run has a new stream, 72 writers, a warm-up of 20 s and 30 s measured, on servers with 4 cores.

- From run 6 on, generators had `-Xms1g -XX:SoftMaxHeapSize=1g -XX:+AlwaysPreTouch`. Before, their heaps grew during the run, which may explain
  their lag and the slow first windows of runs 1 to 3. Two earlier `ingest` runs never started on most shards: touching the default 3 GB took over 14 s.
- Run 1 followed only 40 s of other load on new nodes. "Cold" runs were the first on their cluster.
- Kafka has 12 partitions, each with one lz4 producer. `kafka` has `linger.ms=5` and five requests in flight. "One in flight" and `kafka-fsync`
  have `linger.ms=0`, one request in flight and a retention of 15 s. `kafka-fsync` used the same warm brokers, with the topic's `flush.messages=1`.

### Bare round trip

This is a one-byte TCP echo from every generator to every server for 10 s, with the nodes stopped, beside paced traffic on other connections.

| Servers | MB/s of a server: in, out | Equal to `fleet` at | p50, p99 ms | Allowed append p99 ms |
| --- | --- | --- | --- | --- |
| 6 | 0, 0 | | 3.2, 10.2 | |
| 6 | 7, 11 | 30,000/s | 2.8, 9.4 | 23.5 |
| 6 | 32, 48 | 200,000/s | 2.6, 12.9 | 32.2 |
| 24 | 6, 11 | 100,000/s | 2.1, 7.96 | 20 |
| 24 | 32, 48 | 800,000/s | 2.5, 17.2 | 42.9 |

A first attempt at the second row overlapped Kafka's shutdown, and had a p99 of 115 ms. Only run 26 holds either limit.

### Runs

Cores are those of a server: its JVMs, and the whole machine without steal. Bytes are the servers' traffic for each event.

| Run | Servers | Load | Offered/s | Acknowledged/s | p50, p99, p99.9, maximum ms | Worst window p99 | Generator lag p99 | Cores | Bytes in, out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 6 | fleet | 100,000 | 99,960 | 20.7, 92.2, 176, 291 | 133 | 2.5 | 0.94, 2.24 | 1,086, 1,538 |
| 2 | 6 | fleet | 400,000 | 401,397 | 109, 1,892, 4,588, 10,355 | 3,047 | 53.2 | 1.20, 2.31 | 925, 1,322 |
| 3 | 6 | fleet | 200,000 | 200,141 | 29.8, 150, 261, 416 | 205 | 12.9 | 0.97, 2.18 | 986, 1,407 |
| 4 | 6 | fleet | 30,000 | 30,007 | 11.5, 28.8, 95.2, 383 | 33.3 | 2.0 | 0.70, 1.92 | 1,427, 2,256 |
| 5 | 6 | fleet | 10,000 | 9,972 | 9.0, 24.6, 71.2, 116 | 35.1 | 0.8 | 0.63, 1.69 | 1,828, 3,706 |
| 6 | 6 | ingest | 30,000 | 30,029 | 9.2, 24.4, 55.0, 116 | 28.3 | 1.2 | 0.67, 2.03 | 1,361, 1,580 |
| 7 | 6 | ingest | 400,000 | 353,645 | 202, 30,933, 32,899, 34,341 | 32,113 | 30,671 | 0.97, 2.26 | 862, 964 |
| 8 | 6 | ingest | 100,000 | 100,012 | 15.6, 39.7, 54.3, 97.3 | 42.0 | 2.0 | 0.75, 2.17 | 1,054, 1,167 |
| 9 | 6 | fleet | 600,000 | 492,933 | 3,031, 25,821, 35,652, 40,894 | 31,195 | 8,126 | 1.13, 2.40 | 898, 1,280 |
| 10 | 6 | ingest | 200,000 | 200,109 | 23.0, 63.0, 95.2, 191 | 69.6 | 1.7 | 0.84, 2.21 | 942, 1,049 |
| 11 | 6 | ingest, 12 writers | 400,000 | 379,881 | 350, 14,549, 19,137, 22,544 | 15,466 | 11,076 | 0.93, 2.11 | 870, 973 |
| 12 | 6 | kafka, cold | 200,000 | 199,952 | 37.4, 114, 160, 193 | 141 | 0.8 | 0.93, 1.73 | 1,224, 1,224 |
| 13 | 6 | kafka | 30,000 | 30,009 | 11.5, 53.8, 66.0, 77.3 | 57.9 | 0.9 | 0.78, 1.40 | 1,463, 1,465 |
| 14 | 6 | kafka | 400,000 | 383,194 | 44.5, 11,928, 12,321, 12,386 | 12,255 | 1.2 | 0.72, 1.79 | 1,208, 1,208 |
| 15 | 6 | kafka | 100,000 | 99,881 | 38.9, 105, 153, 203 | 124 | 0.8 | 0.74, 1.40 | 1,246, 1,247 |
| 16 | 6 | kafka, one in flight | 30,000 | 30,051 | 11.1, 28.4, 45.3, 94.2 | 30.7 | 1.4 | 0.58, 1.14 | 1,406, 1,408 |
| 17 | 6 | kafka-fsync | 30,000 | 30,011 | 35.1, 87.6, 118, 167 | 92.7 | 1.2 | 0.46, 1.11 | 1,261, 1,262 |
| 18 | 6 | kafka, one in flight | 200,000 | 200,037 | 16.8, 52.7, 101, 172 | 61.4 | 1.0 | 0.58, 1.33 | 1,217, 1,217 |
| 19 | 6 | kafka-fsync | 200,000 | 197,459 | 72.7, 10,158, 10,486, 10,682 | 10,355 | 1.0 | 0.41, 1.25 | 1,205, 1,205 |
| 20 | 6 | kafka, one in flight | 800,000 | 499,061 | 11,469, 47,972, 51,118, 51,905 | 49,807 | 27,394 | 0.44, 1.57 | 1,202, 1,205 |
| 21 | 6 | kafka-fsync | 800,000 | 463,450 | 11,141, 61,604, 66,060, 66,585 | 64,750 | 30,540 | 0.44, 1.46 | 1,201, 1,203 |
| 22 | 24 | fleet, cold | 400,000 | 400,206 | 24.2, 63.5, 94.2, 205 | 74.8 | 3.5 | 0.91, 2.19 | 1,069, 1,496 |
| 23 | 24 | fleet | 100,000 | 99,937 | 10.0, 28.4, 39.9, 112 | 30.8 | 3.2 | 0.67, 1.96 | 1,492, 2,539 |
| 24 | 24 | fleet | 800,000 | 799,724 | 27.8, 181, 496, 1,028 | 328 | 3.2 | 0.87, 2.18 | 1,000, 1,407 |
| 25 | 24 | fleet | 1,600,000 | 1,597,594 | 82.4, 4,030, 19,661, 30,540 | 5,603 | 10.4 | 1.08, 2.32 | 921, 1,301 |
| 26 | 24 | fleet | 30,000 | 30,008 | 6.5, 16.3, 22.4, 38.1 | 17.0 | 1.8 | 0.55, 1.67 | 2,219, 4,930 |
| 27 | 24 | fleet | 2,400,000 | 1,819,133 | 5,439, 25,297, 37,487, 43,254 | 31,719 | 15,335 | 1.13, 2.39 | 900, 1,271 |
| 28 | 24 | fleet | 200,000 | 200,074 | 14.3, 56.1, 104, 205 | 62.5 | 3.2 | 0.66, 2.00 | 1,301, 1,788 |
| 29 | 24 | fleet | 1,200,000 | 1,200,602 | 39.4, 199, 309, 1,868 | 205 | 3.3 | 0.98, 2.29 | 982, 1,381 |
| 30 | 24 | fleet, 120 s warm-up | 1,600,000 | 1,577,202 | 57.3, 15,794, 17,826, 30,540 | 17,302 | 15,663 | 1.09, 2.34 | 956, 1,333 |

Every tierstream run passed `combine` without a violation, and no node had more than 1.8 GB resident. Runs 20, 21 and 27 dropped unsent events, so their
latencies are lower bounds. Run 23 reported a backlog that was not flat. Run 20 had 30 violations. Those inspected were keys whose consumer missed the last event, and
the cause is not established. In runs 14 and 19, two of Kafka's 12 partitions fell seconds behind, while the others had medians below 140 ms.

### Stages

Each cell has the p50, p99 and maximum in ms.

| Run | `client_queue` | `container` | `replica` | `sync` | `result` |
| --- | --- | --- | --- | --- | --- |
| 1 | 1.8, 50.2, 200 | 3.9, 27.1, 111 | 6.0, 23.3, 70.1 | 1.5, 9.7, 32.6 | 5.7, 29.2, 191 |
| 2 | 63.2, 2,523, 10,289 | 48.9, 144, 467 | 14.9, 184, 406 | 1.7, 13.0, 44.5 | 0.0, 91.6, 1,130 |
| 3 | 5.1, 113, 344 | 6.0, 28.9, 120 | 8.4, 26.5, 73.2 | 1.6, 10.3, 28.5 | 6.6, 74.2, 350 |
| 4 | 0.1, 4.6, 138 | 1.1, 10.2, 34.8 | 3.5, 10.9, 28.2 | 1.2, 8.0, 18.4 | 4.1, 12.4, 369 |
| 5 | 0.1, 0.6, 63.5 | 0.9, 8.1, 57.6 | 2.6, 9.7, 69.6 | 1.1, 6.8, 18.4 | 3.3, 10.6, 69.6 |
| 6 | 0.1, 5.6, 91.6 | 0.9, 8.0, 71.2 | 2.7, 9.3, 103 | 1.1, 6.3, 14.5 | 3.3, 10.7, 82.4 |
| 7 | 18.3, 18,219, 29,884 | 11.7, 116, 301 | 8.6, 74.2, 169 | 1.4, 7.7, 24.2 | 3.0, 102, 289 |
| 8 | 1.1, 20.1, 52.2 | 2.0, 13.7, 30.1 | 4.8, 13.0, 24.6 | 1.1, 6.3, 15.4 | 4.9, 13.4, 45.1 |
| 9 | 492, 26,870, 40,632 | 52.7, 152, 350 | 15.4, 104, 203 | 1.3, 9.4, 30.0 | 0.0, 104, 457 |
| 10 | 4.7, 33.3, 136 | 3.9, 24.1, 143 | 6.7, 21.2, 72.7 | 1.2, 7.7, 18.4 | 5.7, 15.7, 78.3 |
| 11 | 5.3, 10,289, 18,219 | 3.0, 55.6, 115 | 5.5, 29.8, 63.2 | 1.0, 6.3, 17.9 | 3.8, 112, 209 |
| 22 | 1.9, 29.8, 122 | 4.3, 21.9, 66.6 | 6.6, 19.7, 72.7 | 1.4, 10.0, 28.7 | 7.1, 22.4, 82.4 |
| 23 | 0.1, 3.5, 55.6 | 1.0, 9.2, 39.7 | 2.5, 10.1, 37.4 | 1.1, 6.3, 15.1 | 3.8, 15.2, 91.6 |
| 24 | 5.2, 106, 758 | 5.4, 38.1, 397 | 7.4, 55.3, 432 | 1.2, 7.3, 73.7 | 8.0, 33.0, 259 |
| 25 | 47.6, 5,505, 30,147 | 41.0, 107, 260 | 9.2, 57.3, 152 | 1.4, 7.6, 22.8 | 0.0, 74.8, 401 |
| 26 | 0.1, 1.3, 15.6 | 0.6, 4.4, 20.1 | 1.7, 5.9, 20.4 | 0.7, 4.4, 13.0 | 2.5, 8.9, 29.8 |
| 27 | 54.8, 23,462, 42,992 | 43.0, 109, 225 | 10.4, 61.7, 140 | 1.3, 7.1, 29.7 | 0.0, 74.8, 365 |
| 28 | 0.2, 18.6, 116 | 1.5, 13.8, 72.2 | 4.4, 18.6, 67.1 | 1.0, 6.3, 42.5 | 5.6, 22.7, 118 |
| 29 | 12.2, 123, 1,819 | 9.5, 93.7, 214 | 9.1, 46.3, 146 | 1.3, 7.3, 39.9 | 5.0, 42.0, 377 |
| 30 | 22.5, 297, 25,428 | 15.0, 98.3, 227 | 13.5, 56.1, 135 | 1.6, 9.4, 32.3 | 4.7, 45.1, 365 |

### Stalls over 1 s

No `Slow commit` line reaches 1 s. Every retained `Slow append` line over 1 s names `client_queue`: the events waited in the writer.
Run 24 has no such line, and its longest `client_queue` was 758 ms.

| Run | Longest append, s | Longest `Slow commit` |
| --- | --- | --- |
| 2 | 10.4 | 516 ms, `replica`, loop busy |
| 7 | 34.3 | 186 ms, `replica`, loop busy |
| 9 | 40.9 | 252 ms, `replica`, loop not scheduled |
| 11 | 22.5 | 74 ms, `replica`, loop busy |
| 24 | 1.0 | 306 ms, `replica`, loop busy |
| 25 | 30.5 | 200 ms, `container`, loop not scheduled |
| 27 | 43.3 | 175 ms, `replica`, loop busy |
| 29 | 1.9 | 145 ms, `replica`, loop busy |
| 30 | 30.5 | 264 ms, `replica`, loop idle |

The servers' cores were not exhausted. In run 9, each container loop used 0.39 to 0.60 cores and waited up to 0.23 in the run queue, and a machine used 2.4 of 4.

**The suspected cause, confirmed below, was the surge gate.** `SteadyRates` does not count a paused stream's bytes, so the main stream loses its steady limit once it
is paused. The wait in the container, 41 to 53 ms at the median in the saturated `fleet` runs, can then shrink requests to 32 KiB, of which four are in flight.
The network is the other candidate: servers sent 105 MB/s in run 9, and Kafka's 100 MB/s in run 20. A run without the gate would decide.

In run 30, with a slower ramp, the median shard had a p99 of 270 ms, against 2,957 in run 25. One generator, which also had the slowest round trip,
fell 14 s behind and decided the combined figure. Generators used under 5 of 8 cores, but lost up to 2 to steal, so single slow ones affect all these runs.

## The stalls, and what else was ours

These runs are of `bench fleet` with telemetry, between `70d213b1` and `52a7d083`. Where a table compares variants, a prototype switched them
every 10 s within one run, because two clusters of the same shape differ more than any variant.

### The surge gate

The suspicion was right, and virtual time reproduces it (`SurgeIsolationTest`, with the gate's limits at an eighth). There were two causes.

- **A pause lowered the limit.** A paused stream's bytes did not count, so its steady rate decayed, and it was paused more. Now a pause only keeps the rate
  from rising. After a disk stall of 1 s on a noisy network, the median fell from 166 to 45 ms by this alone.
- **The window compared with the best 50 ms ever seen.** Under load, every interval looked congested, and the window stayed at its floor of 33 MB/s.
  The base is now a mean, and it is reset when 1 s at the floor has not lowered the latency. A stream that starts at full rate while round trips grow
  had not caught up 5 s after its end; its longest wait is now 594 ms.

Connections take equal turns, and their requests shrink to 32 KiB, so the whole backlog fell on the writers of the hottest keys. That order stays:
serving the oldest events first would let one writer's backlog delay all others. A stream that is alone on its node is no longer gated. Its
queue at the replicas can then delay a stream that only other nodes own.

| Six servers | Offered/s | Acknowledged/s | p50, p99, maximum ms | Window p99s |
| --- | --- | --- | --- | --- |
| 4 cores, before (run 9) | 600,000 | 492,933 | 3,031, 25,821, 40,894 | |
| 4 cores, after; other machines | 600,000 | 579,824 | 1,163, 17,302, 34,865 | 19,137, 18,874, 11,993 |
| 8 cores, after | 600,000 | 618,917, catching up | 40, 2,245, 8,356 | 4,145, 434, 120 |
| 4 cores, before | 250,000 | 250,171 | 38, 297, 1,262 | 375, 145, 289 |
| 8 cores, before | 250,000 | 250,035 | 24, 67, 186 | 74, 61, 62 |
| 4 cores, before | 60,000 | 59,971 | 16, 45, 106 | 42, 45, 48 |
| 8 cores, before | 60,000 | 59,981 | 10, 25, 159 | 34, 22, 21 |

Four runs at 400,000/s never began, because their shards missed `--start-at`. With 4 cores, the tunnel's threads preempt the container's loop, which waited
in the run queue for 0.6 to 1.0 times its CPU time during slow commits. With 8 cores it was 0.1 to 0.2 times.

### Packets cost more than bytes

A server sent 11,000 to 18,000 packets a second at 10,000 events/s and at 42,000 alike, mostly results. The bare round trip depends on that number.
Each cell is the range of the six generators' p99, in ms, beside the bytes of 42,000 events/s a server.

| Sends a second, each way, between a server and the generators | 4 cores | 8 cores |
| --- | --- | --- |
| No traffic | 5.6 to 7.0 | 3.4 to 6.7 |
| 300 | 7.9 to 10.7 | 4.4 to 7.7 |
| 1,200 | 8.0 to 9.3 | 5.4 to 9.5 |
| 5,000 | 13.9 to 15.9 | 6.4 to 11.3 |

So longer rounds pay for themselves. The cells below are the p99 of each 10 s phase, at 250,000 events/s on six servers. "Longer" is rounds of 8 ms instead of 4.8,
pushes 8 ms apart instead of 1.8, entries 2 ms apart, and eight entries and eight requests in flight.

| Variant | 8 cores | Packets a second | 4 cores |
| --- | --- | --- | --- |
| Before | 47, 45, 46, 36 | 21,500 | 221, 254, 155, 116 |
| **Longer** | 34, 39, 31, 34 | 14,900 | 152, 116, 100, 103 |
| Longer, and uploads paced at 20 MB/s | 36, 40, 34, 32 | 14,900 | 225, 208, 137, 117 |
| The same with pushes 16 ms apart, entries 3 ms apart and half the polls | 38, 37, 30, 34 | 13,600 | 285, 122, 130, 87 |

An earlier run changed one thing at a time, in two rounds, but a generator's steal spoiled the second. In the first, against 52 ms, 16 requests in flight gave 52,
paced uploads 52, no poll delays 57, eight entries in flight 53, and rounds of 12 ms 43. On 48 servers, the medians of three phases were:

| Variant, each adding to the previous | p50 ms |
| --- | --- |
| Before | 31.9, 28.5, 27.9 |
| Rounds of 8 ms, entries 2 ms apart, pushes 3 ms apart | 29.6, 26.6, 27.4 |
| Pushes 8 ms apart | 28.4, 24.1, 25.5 |
| Eight entries in flight | 25.2, 23.6, 26.1 |
| Eight requests in flight | 27.6, 25.0, 24.2 |

A busy container now goes to these values as its commits' mean transit time rises from 3.5 to 5.5 ms. The least transit time was tried as the signal, and
varied from 0 to 10 ms on one server. More requests in flight showed no gain by themselves. They were kept because `client_queue` had a p99 of 27 ms on the
quietest generators, where four requests cover 32 ms.

**Wrong guesses.** Uploads were the first suspect, and pacing them gained nothing, so it was not kept. On slow servers, TCP BBR paced replica connections at
19 MB/s with 2 MB unsent. Switching our sockets to CUBIC for 30 s at a time, on 12 servers at 700,000 events/s, gave window p99s of 138 to 1,368 ms against
135 to 258. The queue was in the tunnel, and BBR had only found it.

### Four faults that needed load on many machines

- **No slow store was relieved any more.** A store counted with its fastest container, and since [container packing](container-packing.md) each has an idle one,
  whose latency is zero. It now counts with its loaded ones, from 20 ms instead of 60. On 48 servers, most of those with over 15% steal then carried 18,000 to 33,000 events/s, and the others 44,000.
- **Healthy nodes were put on probation**, five times in 50 s on 48 servers, as lagging replicas. Where the logs name the owner, it was a single one. Each move stalled keys for up to 1.5 s.
  A node that commits promptly itself now needs two such reports.
- **A lagging tail reader got plain values**, four times the bytes. On 12 four-core servers at 700,000 events/s, the slowest ones sent 110 to 159 MB/s instead of 85 to 97,
  and keys waited 6.8 s. Entries now stay packed while a reader needs them, and the generators received 52 MB/s instead of 71. Some tail readers still stayed 4 s behind in that run. **Why is not known.**
- **A failover took 4.2 s** in that run, and keys waited 20 s, because the new owner was saturated. The replay yielded after each entry to a loop whose iterations took 50 ms; its steps now grow with that wait.
  On 48 servers, an adopted container joined the loaded loop while the other was idle. Loops are now chosen by load. The new owner is still the first by id, whatever its speed.

In the first run on 48 servers, one of 32 generators lost 2.9 cores to steal and had a p99 of 2,736 ms, against 67 to 88 on 30 others. The combined p99 was 324 ms. In the second, it missed the start.

## 48 servers with 8 cores, and Kafka again

Runs 36, 38 and 39 are of `e6800307`, runs 31 and 32 of `fc72b001`, and the other tierstream runs add the probation fix below. Three voters have machines of their own, except
on six servers. Before run 31, an 8 s CPU test chose 42 of 48 new servers, besides the six of the Kafka runs, and 32 of 40 generators. Run 31 had 10 emulators. The overload runs had four generators
for every three servers, unselected ones among them, and 64 writers, or 128 on 48 servers. They measured 30 s after a warm-up of 20 to 70 s, and dropped events that could not be sent, so their
latencies are lower bounds. Kafka had the settings of runs 16 to 21, with 24 partitions. Tail latencies include the offsets between the machines' clocks.

| Run | Servers | Load | Offered/s | Acknowledged/s | p50, p99, p99.9, maximum ms | Worst window p99 | Tail p99 | Generator lag p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | 48 | fleet, one server killed | 2,000,000 | 1,999,961 | 24.7, 62.0, 92.7, 958 | 75.8 | 106 | 5.8 |
| 32 | 48 | fleet | 6,720,000 | 2,511,337 | 27,656, 40,894, 43,254, 46,924 | 40,894 | 58,982 | 38,535 |
| 33 | 48 | fleet, after the fix | 6,720,000 | 3,083,717 | 22,544, 39,322, 44,302, 47,972 | 40,108 | 39,584 | 37,224 |
| 34 | 24 | fleet | 3,360,000 | 2,462,467 | 10,748, 31,588, 40,632, 44,040 | 35,652 | 31,850 | 29,622 |
| 35 | 6 | fleet | 840,000 | 950,890 | 750, 10,682, 17,433, 30,409 | 13,238 | 10,682 | 4,850 |
| 36 | 6 | ingest | 30,000 | 30,015 | 8.1, 18.6, 25.1, 48.1 | 21.0 | 70.7 | 0.8 |
| 37 | 6 | ingest | 250,000 | 250,144 | 18.7, 36.1, 49.9, 123 | 36.9 | 146 | 1.5 |
| 38 | 6 | ingest, cold | 600,000 | 600,110 | 23.4, 62.5, 85.0, 115 | 71.2 | 97.3 | 9.8 |
| 39 | 6 | ingest | 1,200,000 | 933,952 | 6,947, 21,758, 26,608, 34,865 | 22,675 | 21,758 | 20,840 |
| 40 | 6 | kafka | 30,000 | 29,974 | 12.8, 39.2, 57.6, 82.9 | 42.5 | 41.5 | 4.6 |
| 41 | 6 | kafka, cold | 250,000 | 249,939 | 18.3, 60.4, 97.8, 159 | 62.5 | 63.5 | 0.9 |
| 42 | 6 | kafka | 600,000 | 603,125 | 28.0, 3,391, 3,719, 3,817 | 3,621 | 3,473 | 2.8 |
| 43 | 6 | kafka | 1,200,000 | 971,851 | 4,981, 47,972, 56,099, 57,147 | 53,740 | 48,234 | 16,515 |
| 44 | 6 | kafka-fsync | 30,000 | 29,977 | 39.9, 111, 141, 175 | 121 | 112 | 0.7 |
| 45 | 6 | kafka-fsync | 250,000 | 250,349 | 41.0, 252, 522, 774 | 350 | 264 | 2.8 |

Each cell has the p50, p99 and maximum in ms.

| Run | `client_queue` | `container` | `replica` | `sync` | `result` |
| --- | --- | --- | --- | --- | --- |
| 31 | 8.1, 12.0, 508 | 2.8, 13.7, 254 | 5.2, 21.9, 203 | 0.9, 7.9, 62.5 | 9.5, 33.3, 399 |
| 32 | 83.5, 22,282, 46,924 | 18.9, 881, 1,712 | 166, 1,114, 2,073 | 1.4, 9.6, 125 | 44.0, 2,851, 8,028 |
| 33 | 8.4, 25,035, 47,448 | 8.3, 371, 1,655 | 43.0, 557, 1,769 | 1.3, 11.7, 83.5 | 24.1, 475, 6,521 |
| 34 | 8.4, 22,282, 43,778 | 8.0, 157, 545 | 38.4, 260, 635 | 1.6, 12.2, 89.6 | 18.6, 168, 3,998 |
| 35 | 8.6, 11,338, 30,147 | 9.3, 307, 696 | 35.3, 326, 537 | 2.3, 13.4, 49.9 | 14.7, 713, 1,638 |
| 36 | 0.1, 4.4, 28.0 | 1.3, 5.8, 18.4 | 2.5, 6.8, 15.9 | 0.9, 5.0, 10.9 | 2.6, 8.3, 25.5 |
| 37 | 7.6, 8.8, 69.6 | 2.6, 9.5, 88.1 | 4.5, 13.9, 41.7 | 1.3, 7.9, 22.8 | 5.1, 13.1, 49.2 |
| 38 | 8.0, 9.9, 55.8 | 3.5, 14.7, 35.8 | 6.3, 30.8, 80.9 | 1.6, 10.0, 25.0 | 6.0, 21.1, 74.8 |
| 39 | 8.8, 12,517, 23,331 | 8.8, 483, 987 | 46.6, 451, 705 | 2.2, 14.8, 39.4 | 16.1, 1,122, 2,556 |

Only run 32 had violations: 11 of them, and those inspected were cold replays that retention had overtaken. Three runs have no result. Kafka with fsync, at 1,200,000/s, acknowledged nothing at the
end and was stopped after 200 s; the cause was not investigated. One at 250,000/s missed its start, and run 37 repeats it. One at 4,200,000/s on 48 servers had waits of 5 s, and was shut down by mistake before
its verification ended. The highest rate that 24 or 48 servers sustain is therefore not known.

### The ten-minute run

The server was killed at 420 s. Its loaded container recovered in 398 ms, and no event waited 1 s. Both consumers verified 1,379,984,349 events, the replay read 1,000,000 a second, and dispatch had a
p99 of 50 ms. A server received 41 MB/s and sent 57, in 15,000 packets a second. It used 2.7 cores, of which the node took 1.1, and lost 0.5 to steal, or 2.1 at worst. Each cell has a window's p99 and maximum in ms.

| From second | +0 | +10 | +20 | +30 | +40 | +50 |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 73, 270 | 61, 178 | 60, 264 | 61, 206 | 60, 185 | 61, 245 |
| 180 | 61, 214 | 59, 207 | 64, 163 | 62, 268 | 60, 187 | 59, 175 |
| 240 | 58, 187 | 58, 230 | 60, 135 | 63, 158 | 65, 232 | 68, 319 |
| 300 | 70, 203 | 67, 210 | 74, 252 | 65, 208 | 64, 183 | 63, 162 |
| 360 | 57, 142 | 56, 198 | 55, 176 | 56, 129 | 57, 189 | 58, 831 |
| 420 | 76, 958 | 62, 264 | 61, 247 | 58, 299 | 58, 211 | 57, 178 |
| 480 | 56, 160 | 55, 249 | 58, 281 | 60, 195 | 62, 161 | 63, 246 |
| 540 | 59, 220 | 58, 206 | 60, 186 | 61, 163 | 68, 226 | 66, 194 |
| 600 | 65, 165 | 63, 162 | 62, 185 | 59, 244 | 68, 189 | 67, 259 |
| 660 | 66, 174 | 63, 223 | 63, 153 | 59, 158 | 58, 224 | 68, 250 |

The bare round trip was measured on the same machines with the nodes stopped, beside 39 MB/s into each server and 56 out. Two attempts with 1,200 sends a second missed their start.

| Sends a second, each way, between a server and the generators | p50, p99 ms | Allowed append p99 ms |
| --- | --- | --- |
| 300 | 2.1, 9.9 | 25 |
| 5,000 | 4.1, 28.0 | 70 |

**The run misses by either row.** By the second, which is still below our 8,000 requests a second, three of 60 windows miss, one of them at the kill.

The two stages that cross the network, `result` and `replica`, have p99s of 33 and 22 ms, like the second row. `result` follows the generator: its p99 is 20 ms on the quietest and 42 on the worst.
That does not put the whole limit outside our code. Those stages include the wait for our own loops, the packet rate is our choice, and the batch delay and the container take 8 and 3 ms of a median of 25.
64 writers that each send to 48 containers make requests of five events. Fewer packets would need writers that reach a container through another node, or keys that are placed by writer.

### Overload

**In run 32, probation spread the overload.** Each slow store's containers moved to the stores with the lowest ids, which then were slow too: there were 119 probations and 334 recoveries. The cluster had counted as
overloaded only when most commits took 1 s. It now does when most stores have a queue of 100 ms at 20 MB/s or more. Run 33 had 5 probations and 23 recoveries.

Scaling still misses. In run 34, three containers caused 90% of the logged waits over 1 s, and in run 33, four caused 68%. Both runs had one server that lost 4.2 cores to steal. A writer's buffer fills with
the events of the slowest container, and then blocks all its keys. Load does not leave such a server in time, because congestion is judged against three times the median, which is high under overload. That last step was not tested.
Both runs 32 and 33 also dropped over 200 lagging replicas, whose repair takes further bandwidth.

## Runs on release 0.1.0

### Method

Servers and generators are 4-core AMD EPYC virtual machines on shared hosts, whose speeds differ by up to 2x. Their network is a tunnel
that uses their own cores: on a server, the node takes 0.6 cores, and the tunnel and the rest of the system 1.5. TLS is off.

Several emulators share the chunks (`object-store.extra-buckets`), and delay every write by 300 ms. From 24 servers up, three more machines
have only the `controller` role. Settings are the defaults, except `catalog.interval=2s` and `catalog.deletion-delay=1s`, which bound
the emulators' disk use. Each generator runs one shard, and `bench combine` verifies the whole run:

```sh
tierstream bench fleet --endpoints HOST:PORT --rate 2000000 --warmup 60s --duration 10m --retention 45s --replay-age 15s \
    --shard 17/64 --start-at "$start" --result shard-17.json
```

### Results

Each row is one run, with no violation and a flat backlog. "Round trip" is a one-byte TCP echo between generators and servers during
the run, for the median pair. Bytes are those of the servers, and include replication, tiering, two tail consumers and the replay.
The runs that failed are above.

| Servers, generators, emulators | Payload | Events/s | Seconds | p50, p99, p99.9, maximum ms | Round trip p99 ms | Bytes per event: in, out |
| --- | --- | --- | --- | --- | --- | --- |
| 6, 4, 2 | Random | 100,000 | 50 | 26, 89, 159, 897 | 26 | 3,909, 6,062 |
| 6, 8, 2 | Random | 140,000 | 50 | 31, 80, 119, 338 | 19 | 3,881, 6,029 |
| 24, 16, 6; one server killed | Random | 400,000 | 100 | 32, 106, 240, 926 | 18 | 3,944, 6,094 |
| 120, 64, 34; two servers lost | Random | 2,000,000 | 600 | 41, 155, 848, 9,175 | 33 | 3,878, 6,008 |
| 6, 4, 2 | Telemetry | 100,000 | 50 | 19, 63, 89, 157 | 13 | 1,557, 2,727 |
| 24, 16, 6 | Telemetry | 400,000 | 60 | 29, 108, 244, 541 | 20 | 1,387, 2,758 |

```mermaid
xychart-beta
    title "Highest rate tried and sustained, per server"
    x-axis "Servers" ["6", "24", "120"]
    y-axis "Events/s" 0 --> 25000
    bar [23333, 16667, 16667]
```

No size was run to saturation. The runs therefore show 71% of linear scaling from 6 servers, and not the target of 85%.

### The ten-minute run

One server was killed at 263 s, which stalled its keys for 1.1 s. A second machine failed by itself at 303 s. Both tail consumers verified all
1,289,985,793 events, with a p99 of 194 ms. The replay read 955,000 events/s, and the dispatch stream had a p99 of 143 ms. The generators' own
lag had a p99 of 6 ms. At the end, no server had more than 1.9 GB resident.

Some events waited for 3 to 9 s at about 210, 250 and 440 s. The cause is not known.

Append p99 in ms, for each 10 s window:

| From second | +0 | +10 | +20 | +30 | +40 | +50 |
| --- | --- | --- | --- | --- | --- | --- |
| 60 | 173 | 157 | 251 | 214 | 557 | 199 |
| 120 | 224 | 136 | 203 | 301 | 614 | 205 |
| 180 | 138 | 307 | 635 | 175 | 179 | 242 |
| 240 | 408 | 338 | 148 | 155 | 157 | 150 |
| 300 | 198 | 138 | 144 | 142 | 140 | 141 |
| 360 | 127 | 129 | 127 | 119 | 124 | 126 |
| 420 | 120 | 142 | 147 | 127 | 122 | 218 |
| 480 | 119 | 176 | 146 | 131 | 153 | 124 |
| 540 | 119 | 116 | 116 | 132 | 125 | 132 |
| 600 | 112 | 112 | 119 | 165 | 119 | 124 |

