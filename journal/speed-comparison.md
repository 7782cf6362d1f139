# The speed changes against `8798e18f`

[The manual](../docs/performance.md) has the commands and the verdicts. Each table is in the order of its runs, on a quiet 32-core machine (AMD EPYC) with default settings.
Journals are on its one disk and the emulator on tmpfs, unless a row says otherwise. A letter names the machine; each was fresh, and first ran an unreported load.
Every event was verified, and no run had a violation. Time allowed fewer than three runs of most loads, and no measured run is left out.
Times are in ms. "Steal" is in cores: the mean, and the worst 10 s; † marks a mean of 0.3 or more, and ‡ a run that reached 0.3 only in some 10 s. "Lag" is the generator's p99, and "MiB" the largest node's resident memory.

## Telemetry at 2,000,000 events/s

```sh
bin/tierstream bench ingest --payload telemetry --rate 2000000 --warmup 25s --duration 60s --object-store-dir /dev/shm
```

A script read the CPU time of every thread once a second, except with Kafka, and likewise with TLS below. All runs passed their full rate with a flat backlog.

| Machine | Build | Seconds | p50 | p99 | p99.9 | Max | Worst window | Tail p99 | Lag | Server cores | Client cores | Events/s a core | MiB | Stored | PUTs/GB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | `8798e18f` | 60 | 11.1 | 38.9 | 109 | 255 | 89.1 | 42.2 | 14.7 | 12.22 | 9.90 | 163,644 | 1,539 | 0.088 | 18.6 | 0.03, 0.1 |
| A | `e5dbe013` | 60 | 10.4 | 21.5 | 35 | 86 | 25.0 | 24.7 | 4.2 | 12.62 | 10.50 | 158,476 | 1,472 | 0.088 | 20.3 | 0.01, 0.0 |
| A | With `-XX:ParallelGCThreads=4` | 30 | 10.8 | 24.3 | 39 | 82 | 26.2 | 27.1 | 6.5 | 13.01 | 10.60 | 153,702 | 1,362 | 0.087 | 20.4 | 0.03, 0.1 |
| A | `8798e18f` | 60 | 10.2 | 21.8 | 43 | 102 | 26.9 | 25.5 | 5.4 | 12.54 | 10.23 | 159,467 | 1,487 | 0.087 | 19.9 | 0.01, 0.0 |
| A | `e5dbe013` | 60 | 10.6 | 27.3 | 65 | 111 | 36.4 | 30.6 | 7.3 | 12.97 | 10.67 | 154,240 | 1,554 | 0.087 | 20.2 | 0.01, 0.0 |
| A | With `-XX:ParallelGCThreads=4` | 30 | 10.8 | 24.4 | 38 | 67 | 29.8 | 28.3 | 2.1 | 11.95 | 10.02 | 167,445 | 1,425 | 0.088 | 18.0 | 0.01, 0.0 |
| B | Kafka, at 900,000 | 30 | 5.9 | 18.8 | 185 | 379 | 37.4 | 21.4 | 1.3 | 4.94 | 6.11 | 182,209 | 4,502 | | | 0.00, 0.0 |
| B | `0e368d47` | 60 | 10.9 | 29.1 | 62 | 241 | 51.7 | 31.7 | 10.6 | 12.76 | 10.71 | 156,700 | 1,498 | 0.087 | 20.2 | 0.02, 0.0 |

Every run misses 20 ms, and none of ours reaches 170,000 events/s a core. These runs show no gain over `8798e18f`, and none from fewer collector threads.
Seconds 82 to 84 had a p99 of 36 to 141 ms in each run of 60 s, while the nodes' compilers took 0.6 to 4.2 cores more than usual.
In the three worst seconds of the last run, the emulator took 2.1 to 3.3 cores more than usual. Kafka ran with `--target kafka --kafka-set producer.compression.type=lz4`.

## TLS

The same command with `--secure --duration 30s`, on machine B. The run of Kafka and the last one above preceded the last row.

| Build | Events/s | p50 | p99 | p99.9 | Max | Worst window | Tail p99 | Lag | Server cores | Client cores | Events/s a core | MiB | Stored | PUTs/GB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `0e368d47`† | 1,800,000 | 16.5 | 97.8 | 200 | 375 | 132.1 | 98.8 | 70.1 | 13.33 | 9.97 | 135,022 | 1,686 | 0.088 | 20.5 | 0.40, 1.2 |
| `8798e18f`‡ | 1,800,000 | 15.6 | 81.4 | 164 | 352 | 95.2 | 79.9 | 50.7 | 14.47 | 10.80 | 124,736 | 1,768 | 0.087 | 27.0 | 0.07, 0.3 |
| `0e368d47` | 1,800,000 | 12.3 | 42.0 | 99 | 240 | 59.9 | 43.0 | 18.7 | 13.79 | 10.75 | 130,550 | 1,448 | 0.087 | 22.0 | 0.03, 0.1 |
| `0e368d47` | 1,440,000 | 10.1 | 18.4 | 26 | 51 | 18.8 | 21.5 | 2.0 | 12.43 | 9.88 | 115,857 | 1,466 | 0.088 | 22.3 | 0.01, 0.0 |

1,800,000 events/s miss, with a mean of 13 to 17 threads on the run queues. 1,440,000 hold in the one run, with 6.

## Twelve nodes at 800,000 events/s

`cluster start --nodes 12 --object-store-dir /dev/shm/objects`, then `bench ingest --endpoints ... --payload telemetry --rate 800000 --warmup 20s --duration 30s --retention 1h`, on machine B.
With `--endpoints`, the result has no figures of the servers. The last column has the times since the benchmark's launch, which is about 3 s before its load, at which the controller chose twelve containers.

| Build | Variant | p50 | p99 | Max | Worst window | `sync` p50, p99 | Lag | Client cores | Mean steal | Twelve containers at (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `0e368d47` | | 31.0 | 167 | 387 | 204 | 17.3, 116 | 7.9 | 5.77 | 0.01 | 31 |
| `8798e18f` | | 97.3 | 432 | 1,884 | 582 | 66.6, 293 | 8.2 | 5.52 | 0.02 | 28 |
| `0e368d47` | `--set journal.max-preallocation=2GiB` | 11.8 | 627 | 1,417 | 852 | 3.5, 465 | 14.0 | 6.32 | 0.02 | 27, 50 |
| `0e368d47`† | The emulator on the disk | 107.0 | 3,785 | 7,897 | 4,522 | 13.6, 1,131 | 2,753 | 6.43 | 0.58 | 7 |
| `0e368d47` | | 21.5 | 512 | 1,311 | 807 | 4.8, 324 | 4.3 | 6.00 | 0.01 | 24 |

Every run misses, so neither moving the emulator off the disk nor a preallocation of 2 GiB suffices. `sync` is the slowest stage of the servers in each, and each spread to twelve containers.
In the first three rows the p99 jumps in the second in which the count grows to ten or twelve; in the other two, the worst stall comes over 15 s later. The runs do not show which causes which.

## Rush

One run of `bench rush` on `0e368d47` and machine B had a p50 of 5.4 ms, a p99 of 11.5 and a worst window of 14.4, with 459 splits, the first after 1.29 s.
It took 4.63 server cores, 2.59 client cores, 1,347 MiB and 49.4 PUTs/GB, and stored 1.006. Steal was 0.01. `8798e18f` did not run beside it; one earlier run of it had 11.5 ms and 413 splits, the first after 0.65 s.

## Alternating payloads and Kafka producers

`--payload alternating --rate 1200000`, and `--payload telemetry --rate 600000 --target tierstream-kafka --routing ordered`, for 30 s after a warm-up of 25 s on machine C. The last two rows ran after the sections below.

| Load | Build | p50 | p99 | p99.9 | Max | Worst window | Tail p99 | Lag | Server cores | Client cores | Events/s a core | MiB | Stored | PUTs/GB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Alternating | `8798e18f`‡ | 8.7 | 40.4 | 145 | 237 | 106.5 | 45.1 | 4.0 | 9.88 | 8.83 | 121,459 | 1,485 | 0.113 | 20.9 | 0.26, 0.8 |
| Alternating | `5a5941d1` | 8.4 | 16.1 | 74 | 105 | 34.8 | 19.3 | 1.8 | 9.57 | 8.62 | 125,469 | 1,388 | 0.114 | 20.1 | 0.03, 0.1 |
| Kafka producers | `8798e18f` | 8.0 | 16.8 | 47 | 72 | 33.8 | 23.0 | 1.9 | 10.08 | 3.08 | 59,536 | 1,425 | | | 0.01, 0.0 |
| Kafka producers | `5a5941d1` | 8.0 | 14.3 | 19 | 32 | 14.5 | 21.0 | 1.9 | 10.08 | 3.10 | 59,529 | 1,387 | | | 0.01, 0.0 |
| Alternating | `5a5941d1` | 8.4 | 14.8 | 60 | 92 | 24.2 | 18.4 | 1.6 | 9.60 | 8.64 | 125,063 | 1,445 | 0.114 | 20.3 | 0.02, 0.1 |
| Kafka producers | `5a5941d1` | 8.1 | 14.1 | 19 | 33 | 14.4 | 20.1 | 1.9 | 10.21 | 3.15 | 58,751 | 1,359 | | | 0.01, 0.0 |

Kafka producers hold in both runs. Alternating payloads miss in both, through one or two seconds with a p99 of 50 to 81 ms; all other seconds stay under 20 ms.

## Interference

`bench interference --duration 8s --warmup 10s --seed 4711 --object-store-dir /dev/shm`, once for each build on machine C. A cell has the p99 and the longest wait.

| Phase | Steady, `5a5941d1` | Dispatch, `5a5941d1` | Steady, `8798e18f` | Dispatch, `8798e18f` |
| --- | --- | --- | --- | --- |
| `cold_readers` | **25.7**, 76 | 15.5, 36 | **20.6**, 55 | 13.5, 33 |
| `filtered_groups` | 5.9, 22 | 6.2, 18 | 9.5, 59 | 9.8, 53 |
| `paced_groups` | 16.5, 89 | 8.8, 20 | 18.4, 81 | 11.1, 29 |
| `calm` | 4.9, 15 | 4.9, 11 | **27.0**, 104 | **20.7**, 96 |
| `split_burst` | 17.7, 37 | 16.1, 26 | **26.2**, 65 | **29.1**, 59 |
| `lagging_readers` | 7.1, 24 | 7.0, 14 | 7.6, 19 | 8.6, 14 |
| `large_events` | 16.3, 75 | **21.4**, 60 | 13.1, 43 | 17.9, 33 |
| `short_lived` | 8.0, 41 | 8.8, 24 | 6.9, 48 | 10.6, 39 |
| `reconnects` | 7.0, 59 | 8.8, 60 | 5.8, 22 | **51.7**, 100 |
| `backlogs` | **23.4**, 96 | **59.9**, 108 | **34.8**, 77 | **34.0**, 60 |
| `key_flood` | 7.8, 20 | 7.3, 17 | 7.5, 22 | 8.0, 17 |

Dispatch holds in 9 phases against 7, and both streams in 8 against 6. One pair proves no gain: `8798e18f` missed even in the calm phase, and dispatch is slower now beside large events and backlogs.
The slowest stage of the three misses was `client_queue`, `container` and `sync`. `5a5941d1` against `8798e18f`: 8.79 and 8.61 server cores, 3.63 client cores each, 2,766 and 2,854 MiB, 198 and 190 PUTs/GB, 1.005 stored each, and a steal of 0.02 and 0.03.

## Replay and failover against `a72a80b2`

The manual's commands, on machine C.

| Replay | MB/s | Seeks | Fetched | Stored bytes an event | Against zstd | Append p50 | p99 | Worst window | Server cores | Client cores | MiB | PUTs/GB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `5a5941d1` | 1,296 | 605, then 186-277 | 1.079 | 104.2 | 0.580 | 4.4 | 8.6 | 8.9 | 5.42 | 2.36 | 1,312 | 20.8 | 0.01, 0.0 |
| `a72a80b2` | 1,051 | 812, then 168-271 | 1.054 | 103.7 | 0.587 | 8.0 | 16.9 | 17.2 | 5.40 | 3.86 | 1,354 | 15.8 | 0.01, 0.0 |
| `5a5941d1` | 1,240 | 622, then 196-281 | 1.081 | 103.8 | 0.576 | 4.6 | 9.4 | 9.5 | 5.61 | 2.44 | 1,307 | 20.1 | 0.01, 0.0 |

| Failover | Kill | Pause | Return | Drain | p99 between faults | p50 | p99 | Server cores | Client cores | MiB | Stored | PUTs/GB | Victims' segments | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `5a5941d1`‡ | 248 | 758 | 145 | 98 | 10.6 | 4.5 | 23 | 11.39 | 4.07 | 3,611 | 1.010 | 60.4 | 2,304 and 2,108 | 0.11, 0.4 |
| `a72a80b2` | 266 | 403 | 148 | 182 | 15.0 | 6.3 | 40 | 9.52 | 3.79 | 3,888 | 1.009 | 34.5 | 2,040 and 2,040 | 0.02, 0.1 |

Replay exceeds 1 GB/s in both runs, and failover's stalls are within their targets. The other regressions remain: 1.3 times the object writes in replay, 1.75 times in failover, and 20% more server CPU there.
The two builds' failover scenarios create different numbers of segments, as the victims show. The stall after a pause, 758 ms, is above [the earlier runs](final-comparison.md#failover-and-replay) of both builds, 444 to 709.
