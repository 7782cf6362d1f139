# `c039c51c` against `a72a80b2`, the baseline and Kafka

[The manual](../docs/performance.md) has the commands and the verdicts. Each table is one fresh machine with 32 AMD EPYC cores, in the order of the runs, with default settings and no TLS.
Each machine first ran 18 s of unreported load. A fourth machine was given up in that load, when it lost 1.1 cores; no measured run was aborted or left out.
No run lost, repeated or reordered an event. Times are in ms. "Steal" is in cores: the mean, and the worst 10 s. "Lag" is the generator's p99, and "GB" the largest node's resident memory.

## Telemetry

All runs passed their full rate with a flat backlog. It was decided beforehand that Kafka would continue at 600,000 events/s if its first run missed.

| System | Events/s | p50 | p99 | p99.9 | Max | Worst window | Tail p99 | Lag | Server cores | Client cores | GB | Wire bytes | Stored | PUTs/GB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a72a80b2` | 400,000 | 9.7 | 16.5 | 27 | 46 | 17.7 | 21.0 | 0.8 | 5.31 | 6.64 | 1.48 | 1,283 | 0.097 | 12.6 | 0.01, 0.0 |
| Kafka | 900,000 | 6.2 | 21.6 | 177 | 293 | 28.8 | 25.3 | 1.4 | 5.39 | 6.83 | 4.78 | 1,607 | | | 0.02, 0.1 |
| `c039c51c` | 2,000,000 | 10.6 | 24.3 | 44 | 119 | 33.0 | 27.6 | 6.8 | 12.64 | 10.62 | 1.55 | 957 | 0.087 | 20.4 | 0.01, 0.0 |
| `c039c51c` | 1,800,000 | 9.9 | 17.2 | 24 | 43 | 18.4 | 21.0 | 1.6 | 11.29 | 9.43 | 1.50 | 955 | 0.088 | 18.0 | 0.01, 0.0 |
| `c039c51c` | 600,000 | 4.7 | 8.4 | 16 | 34 | 10.0 | 11.0 | 0.6 | 5.70 | 4.64 | 1.36 | 989 | 0.090 | 17.4 | 0.00, 0.0 |
| `a72a80b2` | 400,000 | 9.4 | 15.4 | 24 | 48 | 16.8 | 19.2 | 1.0 | 4.91 | 6.15 | 1.47 | 1,276 | 0.096 | 12.4 | 0.00, 0.0 |
| Kafka | 600,000 | 5.5 | 13.6 | 28 | 40 | 14.8 | 14.6 | 1.4 | 4.23 | 4.55 | 4.74 | 1,612 | | | 0.01, 0.0 |
| `c039c51c` | 2,000,000 | 11.6 | 36.6 | 70 | 125 | 48.6 | 39.7 | 15.0 | 12.75 | 10.51 | 1.55 | 956 | 0.087 | 20.2 | 0.17, 0.8 |
| `c039c51c` | 1,800,000 | 9.9 | 16.9 | 27 | 98 | 18.8 | 20.9 | 2.1 | 11.70 | 9.88 | 1.53 | 957 | 0.088 | 20.3 | 0.01, 0.0 |
| `c039c51c` | 600,000 | 4.7 | 8.3 | 13 | 24 | 9.2 | 10.9 | 0.6 | 5.66 | 4.58 | 1.34 | 991 | 0.090 | 15.0 | 0.01, 0.0 |
| `a72a80b2` | 400,000 | 9.7 | 16.2 | 25 | 39 | 17.2 | 19.6 | 0.7 | 5.37 | 6.65 | 1.48 | 1,285 | 0.096 | 12.2 | 0.01, 0.0 |
| Kafka | 600,000 | 5.6 | 14.1 | 28 | 44 | 15.1 | 15.2 | 1.4 | 4.40 | 4.71 | 4.72 | 1,612 | | | 0.01, 0.0 |
| `c039c51c` | 2,000,000 | 10.4 | 20.6 | 33 | 86 | 24.8 | 24.2 | 4.2 | 12.53 | 10.55 | 1.52 | 954 | 0.087 | 20.5 | 0.01, 0.0 |
| `c039c51c` | 1,800,000 | 9.8 | 17.4 | 29 | 77 | 22.3 | 20.9 | 2.2 | 11.60 | 9.56 | 1.58 | 961 | 0.088 | 20.3 | 0.01, 0.0 |
| `c039c51c` | 600,000 | 4.9 | 8.4 | 13 | 31 | 9.0 | 11.2 | 0.6 | 5.90 | 4.78 | 1.34 | 992 | 0.090 | 16.2 | 0.01, 0.0 |

The miss at 1,800,000 is the first of that run's six windows; the others have 15.7 to 17.9. At 2,000,000, 5 of the 18 consecutive windows hold.
No rate was searched for: `a72a80b2` ran at 400,000 because it missed at 600,000 earlier, and it may hold somewhat more.

## Failover and replay

The two scenarios alternated on one machine. Failover has its default load, 100,000 random events/s, so that the backlog is the same bytes in both builds.

| Failover | Kill | Pause | Return | Drain | p99 between faults | p50 | p99 | Server cores | GB | PUTs/GB | Victims under 2,000 segments | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a72a80b2` | 228 | 602 | 130 | 221 | 15.1 | 6.4 | 40 | 9.23 | 4.07 | 33.8 | | 0.01, 0.0 |
| `c039c51c` | 219 | 631 | 88 | 105 | 9.5 | 4.2 | 26 | 10.82 | 3.91 | 59.3 | Pause: 1,908 | 0.01, 0.0 |
| `a72a80b2` | 279 | 709 | 141 | 97 | 15.7 | 6.4 | 39 | 9.43 | 3.98 | 34.3 | | 0.01, 0.0 |
| `c039c51c` | 202 | 647 | 143 | 255 | 9.5 | 4.0 | 28 | 10.59 | 4.08 | 58.8 | Kill: 1,874; pause: 1,954 | 0.01, 0.0 |
| `a72a80b2` | 257 | 639 | 143 | 117 | 14.1 | 6.5 | 39 | 9.66 | 3.91 | 36.4 | | 0.01, 0.0 |
| `c039c51c` | 249 | 444 | 131 | 72 | 9.8 | 4.2 | 26 | 10.97 | 4.02 | 59.8 | | 0.02, 0.0 |

A victim under 2,000 segments is a violation, so two runs exited 1. The scenario created only 2% more segments than equal shares need.
It now creates 15% more, which has not been run at full size.

| Replay | MB/s | Seeks | Fetched | Stored bytes an event | Against zstd | Append p50 | p99 | Worst window | Server cores | PUTs/GB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a72a80b2` | 993 | 777, then 213-239 | 1.055 | 104.0 | 0.588 | 8.6 | 18.4 | 18.8 | 5.94 | 15.2 | 0.01, 0.0 |
| `c039c51c` | 958 | 656, then 185-300 | 1.057 | 103.6 | 0.577 | 4.5 | 9.5 | 9.7 | 5.45 | 21.3 | 0.00, 0.0 |
| `a72a80b2` | 1,014 | 744, then 202-257 | 1.058 | 103.9 | 0.585 | 8.4 | 16.9 | 17.3 | 5.69 | 14.5 | 0.01, 0.0 |
| `c039c51c` | 979 | 598, then 196-284 | 1.063 | 103.7 | 0.576 | 4.5 | 9.5 | 9.9 | 5.39 | 20.7 | 0.00, 0.0 |
| `a72a80b2` | 1,081 | 829, then 209-289 | 1.054 | 103.8 | 0.587 | 8.4 | 18.6 | 18.9 | 5.65 | 14.8 | 0.01, 0.0 |
| `c039c51c` | 889 | 636, then 219-328 | 1.077 | 104.0 | 0.577 | 4.6 | 23.9 | 25.5 | 5.49 | 20.3 | 0.06, 0.3 |

## Random values

Time allowed only two runs each, of 15 s. The baseline, `c7892206f229`, has no failover or replay scenario.

| Build | Events/s | p50 | p99 | p99.9 | Max | Worst window | Tail p99 | Lag | Server cores | Client cores | GB | Stored | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 400,000 | 4.7 | 12.9 | 19 | 33 | 13.6 | 14.6 | 1.9 | 9.96 | 8.38 | 1.36 | 1.004 | 0.22, 0.8 |
| `c039c51c` | 600,000 | 8.3 | 14.5 | 19 | 31 | 14.7 | 17.5 | 1.1 | 6.69 | 4.14 | 1.48 | 1.005 | 0.01, 0.0 |
| Baseline | 400,000 | 4.5 | 10.7 | 16 | 28 | 10.9 | 12.7 | 1.7 | 9.92 | 8.35 | 1.46 | 1.004 | 0.05, 0.1 |
| `c039c51c` | 600,000 | 8.2 | 14.1 | 18 | 31 | 14.7 | 16.8 | 1.0 | 6.55 | 4.10 | 1.41 | 1.005 | 0.01, 0.0 |

## What got worse

The figures compare medians. The object writes are [the fence records](fence-chain.md#object-writes-against-the-release-without-the-chain), and replay [waits for page indexes](replay.md#why-a-short-history-misses-1-gbs).

- Replay is 6% slower than on `a72a80b2`, and every run is below that release's range.
- The failover scenario takes 15% more server CPU, and 1.7 times the object writes. Telemetry takes 1.4 times the object writes, at an equal rate.
- With random values, the median append takes 8.2 ms against the baseline's 4.6, though at 1.5 times the rate.

The failover scenario's CPU was sampled for 8 s before the first fault, on 22 Intel cores. It is in cores, and `57f6ba49` had 6,900 segments against 6,120.

| Threads | `a72a80b2` | `57f6ba49`, two runs | With the container's batching from 4,000 events/s instead of 8,000 |
| --- | --- | --- | --- |
| Journal loops | 0.70 | 1.24, 1.14 | 1.13 |
| Their wake-ups a second | 4,000 | 12,000, 13,000 | 13,000 |
| Journal writers | 0.43 | 0.49, 0.51 | 0.53 |
| Containers | 3.89 | 4.06, 3.69 | 3.69 |
| Compilers | 0.76 | 1.27, 1.05 | 1.17 |
| History and the object store client | 2.06 | 1.67, 1.64 | 1.47 |
| Tiering | 0.32 | 0.30, 0.27 | 0.29 |

So neither tiering nor the fences cause it. The journal loops wake three times as often, for 0.5 cores, and the compilers take 0.3 to 0.5 more. The shorter commits, with a median of 4.2 ms instead of 6.4,
are the likely reason for the first. The faults and the drain were not profiled, and nothing was changed.

## Not run

1,200,000 and 1,500,000 events/s, 50,000 events/s, TLS, `logs`, idempotent Kafka producers, replay of columns, `interference`, `rush`, and Kafka with 64 writers.

## Figures of earlier builds

The manual had these before this comparison. Each passage names its commit.

### Ingest

```sh
bin/tierstream bench ingest --payload telemetry --rate 1800000 --duration 30s --object-store-dir /dev/shm
```

`telemetry` is 1 KB of generated JSON. Each cell has three runs, of `698e041a` alternating with release `a72a80b2` and Kafka, after a warm-up of 25 s and with journals on the disk.
Those at 600,000 and 2,000,000 events/s took 20 s. Kafka 4.4.0 (`bin/build-kafka-peer`, then `--target kafka --kafka-set producer.compression.type=lz4`) has three replicas,
`acks=all` and one producer for each of 12 partitions; it neither syncs nor tiers.

| Events/s | Build | p50 (ms) | p99 (ms) | Worst window's p99 (ms) | Server cores | Client cores |
| --- | --- | --- | --- | --- | --- | --- |
| 600,000 | `698e041a` | 4.8, 4.9, 4.7 | 8.8, 9.3, 9.3 | 9.2, 9.9, 10.3 | 5.7, 6.0, 5.6 | 4.7, 4.8, 4.6 |
| | `a72a80b2` | 11.7, 11.5, 11.5 | 41, 22, 22 | 66, 24, 24 | 6.7, 6.6, 6.5 | 8.7, 8.6, 8.6 |
| 900,000 | Kafka | 7.6, 5.8, 5.7 | 819, 21, 21 | 938, 136, 324 | 6.6, 5.1, 4.9 | 8.1, 6.6, 6.4 |
| 1,200,000 | `698e041a` | 9.7†, 8.4, 8.0 | 18.4†, 15.2, 13.4 | 19.8†, 16.3, 13.8 | 10.0†, 9.3, 8.4 | 8.7†, 7.8, 7.3 |
| | `a72a80b2` | 24,248‡, 48, 49 | 31,719‡, 438, 412 | 31,981‡, 520, 455 | 8.8‡, 12.3, 12.3 | 11.3‡, 15.0, 15.1 |
| 1,500,000 | `698e041a` | 10.3, 8.9, 8.6 | 18.9, 15.6, 15.1 | 20.1, 16.4, 15.6 | 11.4, 9.8, 9.3 | 9.6, 8.6, 8.1 |
| 1,800,000 | `698e041a` | 11.3, 10.9, 9.9 | 25, 30, 18.8 | 32, 67, 19.97 | 12.5, 11.9, 10.9 | 10.3, 10.2, 9.8 |
| 2,000,000 | `698e041a` | 11.5, 11.2, 11.5 | 33, 25, 69 | 43, 27, 101 | 12.2, 12.2, 12.6 | 10.3, 10.7, 10.6 |

† Other tenants took 0.4 cores. ‡ They took 7.6, and only 700,000 events/s passed. All other runs passed their full rate and lost under 0.1 cores.

**1,200,000 events/s hold in all three runs, 1,500,000 in two, 1,800,000 in one, and 2,000,000 in none.** The targets of 1,800,000 events/s and 170,000 per server core are missed;
from that rate up, a core handles 144,000 to 165,000, against Kafka's 136,000 to 184,000 at half of it. [Short stalls](where-time-goes.md#one-machine-at-the-full-rate) decide the p99.
An event takes 945 to 995 bytes on the wire, on all hops together, and is stored in 0.09 of its size. `--search` finds the highest rate that holds.

### Other loads, on earlier builds

At 600,000 events/s, these are three runs of 60 s on `1d45de08`. † marks those from which other tenants took 90 to 620 s of CPU.

| Load | Worst window's p99 (ms) | Server cores | Client cores |
| --- | --- | --- | --- |
| Telemetry through our Kafka listener (`--target tierstream-kafka`) | 16, 35†, 19† | 6.9, 7.7†, 7.1† | 5.3-6.1 |
| Random, which misses the target of 160,000 events/s per server core | 18, 17, 38† | 5.9, 6.0, 6.2† | 3.5-3.6 |

These are single runs of 30 s on `ae866a9e`, confined to 22 cores of a machine with other work.

| Load | Events/s | Worst window's p99 (ms) | Server cores |
| --- | --- | --- | --- |
| Random | 50,000 | 5.1 | 3.4 |
| Random values of 100 bytes, on tmpfs | 3,000,000 | 48 | 7.0 |
| Telemetry with TLS and tokens | 400,000 | 20 | 5.9 |
| `logs`, another JSON shape | 400,000 | 12 | 5.3 |
| `alternating`, which changes its shape | 400,000 | 71 at a change | 5.9 |

On release 0.1.0, throughput peaked at 1,369,000 random events/s. With random values, Kafka had 17 to 20 ms at 300,000 events/s on 4.8 cores, and with fsync had a p99 of 29 ms at 25,000.

![Latency against throughput of release 0.1.0 on tmpfs](../docs/latency.svg)

### Failover and interference

These are single runs of `df3d0888`.

```sh
bin/tierstream bench failover --faults kill,pause --rate 400000 --payload telemetry --duration 5s --object-store-dir /dev/shm
```

The victim owns over 2,000 segments and 2 GB of untiered events, and 200 readers scan history. Keys stalled for 483 ms after the kill, 1,097 ms after a pause of the controller's
leader, and 397 and 166 ms when those nodes returned. The p99 between the faults **misses**, with 68 ms. While a backlog of 15 GB was tiered at 800,000 events/s, appends took up to 4 s.

`bench interference --duration 8s --warmup 10s` runs 100,000 events/s and a dispatch stream beside one [disturbance](benchmarks.md#interference) after another.

| Disturbance | Steady p99 (ms) | Dispatch p99 (ms) | Longest wait (ms) |
| --- | --- | --- | --- |
| 70 cold readers | 20 | 12 | 74 |
| 7 paced groups of 24 members, on 3,557 segments | 16 | 8 | 92 |
| Events of 2.2 MB | 9 | 10 | 30 |
| An upload of 540 MB/s that splits into 1,372 segments | **39** | **33** | **132** |
| 3,903 writers with backlogs, 660 MB/s | **74** | **140** | **210** |

The two uploads **miss**: they saturated the disk that all three replicas share.

With `bench many-streams --keys 10000 --warmup 8s --duration 10s`, a new stream has its first acknowledgement after 56 ms at p99, and appends have a p99 of 11 ms.

### Other scenarios

These are single runs of `5c3da19a`, unless a row names another commit.

| `bench` | Load | Result |
| --- | --- | --- |
| `rush` | Three regions grow tenfold; three runs of `7da97270` | 436-486 splits, the first within 1.5 s. The worst p99 is 14 ms on a quiet host, and **misses** with 29 and 549 ms on a contended one |
| `writer-churn` | 20 million sessions, on `c31143e6` | Holds. In five samples, two nodes' heap is 263-311 MB, checkpoints are 37 MB and failovers take 0.6-1.3 s; another stream's worst window between failovers has a p99 of 13 ms |
| `group-replay` | 50 members, 400 segments, 30 ms GETs | First event after 591 ms; 36 GETs, against 60 for one reader |

These were measured on release 0.1.0, in one run each unless stated.

| `bench` | Load | Result |
| --- | --- | --- |
| `fleet` | Two consumers, a replay and a dispatch stream, on tmpfs | p99 22.5 ms at 400,000/s on 12.6 cores; **misses** 1,000,000/s |
| `direct-writers` | A connection for each key, on tmpfs | p99 9.2 ms at 300,000/s from 15,000; **misses** 500,000/s from 40,000 |
| `replay` | One region beside 200,000 appends/s, with 30 ms GETs | 1.66 GB/s; seeks of 194-756 ms |
| `slow-object-store` | Capped writes, then an outage | High-priority p99 at most 16.5 ms; drains at 2.6 times the load |
| `many-streams` | 100,000 streams | p99 14 ms; creation p99 52 ms |
| `epochs` | 100,000 splits and merges | 10 ms each at the end |
| `long-history` | A generated index of two years | Seeks of 396 ms at the median |
| `ingest --payload telemetry` | 1 KB of generated JSON | 0.104 stored bytes a byte, against 1.005 for random values; 33 PUTs a GB |

![Offered load, segment count and p99 during a rush, on release 0.1.0](../docs/rush.svg)

One `append` command takes 199 to 328 MB/s of 1 KB lines, and one `read` returns 234 to 526 MB/s, on release 0.1.0 with 16 busy cores.

### Tables and merged chunks

These are three alternating runs of `bench ingest --payload telemetry` at 600,000 events/s, on `79165d5f`. "Off" adds `--set table.enabled=false --set compaction.chunk-size=0B`.

| | Server cores | p99 (ms) | Worst window's p99 (ms) | Object writes per GB |
| --- | --- | --- | --- | --- |
| On | 9.4, 7.8, 9.8 | 17, 17, 18 | 22, 22, 25 | 16-19 |
| Off | 9.9, 9.8, 9.6 | 17, 18, 15 | 20, 93, 20 | 10 |

Their work is about 0.6% of the nodes' CPU, and more while retention expires events. The object store copies each stored byte of telemetry
once, into chunks of about 126 MB; with MinIO, a node also reads the copy to verify it. Incompressible streams keep chunks of up to 64 MiB.

Among the 101 million such chunks of two years at 2 GB/s, a query of one region and hour is planned in 0.7 s by Iceberg's Java library and in 4 to
6 s by pyiceberg. `LongHistoryTest` generates that metadata with `-Dtable.days=730`.

The Kafka targets also run [on several machines](../docs/fleet.md), with one `bench kafka-broker` on each server.
