# Ingest CPU

## Problem

The target is 160,000 events/s per server core. `baseline` reaches about 47,000 at 600,000 events/s. All runs are `bench ingest` on the
32-core machine, 10 s after the warm-up, with memory touched beforehand. Rows are single runs unless they give a range.

## Limits

- 32 threads copy 38 to 40 GB/s between cold buffers; one copies 9.6. An event is copied or scanned about 20 times between the generator
  and the emulator, so 2 GB/s needs most of those passes to hit a cache.
- 64 writers and 12 containers send 153,000 requests a second. At 1,000,000 events/s, socket calls and polling were 1.6 of the
  2.7 container cores of a node, and 3.8 of the client's 8.

## Changes, on tmpfs

| Change | Rate | Server cores | Note |
| --- | --- | --- | --- |
| None | 600,000 | 12.1 | Contended host |
| Pool every buffer above 32 KiB | 600,000 | 11.5 | Netty unmapped empty chunks, so tiering paid page faults again and again |
| And polls of a busy loop 500 µs apart | 600,000 | 10.6 | Raises p50 by about 1.5 ms |
| Polls 1 ms apart, entries 2 ms apart | 600,000 | 10.1 | p99 15.7 against 14.3 ms; not kept |
| Huge pages | 600,000 | 10.1 | No gain at 1,000,000; not kept |
| Huge pages and two containers a node | 600,000 | 7.5 | 11.9 against 14.3 to 14.7 at 1,000,000; failover not measured, so not kept |
| Batch delay 8 ms instead of 5 | 1,000,000 | 13.7 against 14.2 | Not kept |

Key prefixes in routing and deduplication, fewer checkpoints, and tail decoding on workers were not measured by themselves. The guess
that cache misses for each event were the main cost was wrong: the first two made no visible difference in server CPU. Halving the
connections gained more than anything else, so one connection for each node was built next, and gained nothing (`transport.md`).

Three alternating runs at 600,000 events/s, `baseline` against `7bc76ef`: 11.9 to 13.1 against 11.5 to 12.0 cores, and a p99 of 13.2 to
31.2 against 13.7 to 19.8 ms. 1,000,000 events/s is acknowledged, but with a p99 of 37 to 75 ms.

## After adaptive batching

Three alternating pairs at 600,000 events/s with default settings, `3260018` against `84a465c`, which has the changes of `batching.md`.
**The p99 fell, and the CPU did not.** The small gains that single phases showed with two containers a node do not show with four. CPU
steal favoured the new version in the second pair and the old one in the first.

| CPU steal, s | p99 ms | Server cores | Generator cores |
| --- | --- | --- | --- |
| 153; 220 in three runs | 51.5; 44.0 | 11.3; 12.0 | 7.6; 7.7 |
| 66; 12 in two runs | 25.5; 19.2 | 12.0; 12.1 | 8.4; 8.4 |
| 1; 2 in two runs | 20.4; 13.9 | 11.9; 11.9 | 8.9; 8.4 |

Part of the lower p99 belongs to the benchmark: the generator's G1 pauses of 7 to 10 ms, about one a second, counted as latency, and it now
runs with ZGC. Single runs of `84a465c`, all without a violation:

| Load | p50 ms | p99 ms | Server cores | Note |
| --- | --- | --- | --- | --- |
| 50,000 events/s | 1.9 | 7.5 | 6.6 | Contended host; 3.2 ms with two containers a node on a quiet one |
| 800,000 events/s | 8.5 | 21.5 | 12.9 | |
| 3,000,000 events/s of 100 bytes | 17.8 | 87.0 | 12.1 | Contended host |
| `direct-writers`, 15,000 connections, 300,000 events/s | 3.4 | 9.5 | 10.3 | 2.6 KB of heap and 20 KB of resident memory for each idle connection |

Two `direct-writers` runs of prototypes, at 400,000 and 500,000 events/s, reached their timeouts of 85 and 110 s without a result.
The cause was not found; opening 30,000 writers in sequence took much of that time.

A node with `-Xms1g` paused a third as often, but for 16 to 23 ms instead of 5 to 6, so the heap stays small. Prefetching a request's
writer states on the server raised the container loops' CPU by 1 to 4% in three pairs of phases.

## Profile

async-profiler on `9a48e75` for 7 s, at 450,000 events/s on 16 cores of a busy machine, with three containers a node.

| Category | Share of a node | Share of the generator's process |
| --- | --- | --- |
| Socket sends, with loopback delivery and waking the receiver | 20% | 16% |
| Socket receives | 7% | 7% |
| Polling, sleeping and other wake-ups | 8% | 14% |
| Copies in user space | 7% | 6% |
| Journal file writes | 5% | |
| CRC32C and zstd | 3% | 3% |
| JIT compiler | 5% | 1% |
| Other code on the container loops, or the client's loops | 23% | 33% |
| Other code on other threads | 22% | 20% |

No Java method of the container loops had more than 1.5% in an earlier profile of this load. Its top entries are first accesses to a
segment's writer state, a buffer or a channel, which points to cache misses.

## Beside Kafka, journals on one disk

Three alternating rounds on a contended host (65 to 336 s of CPU steal in each part of a round).

| Target | Events/s | p99 ms | Server cores |
| --- | --- | --- | --- |
| Native | 200,000 | 13.4 to 17.3 | 6.7 to 7.0 |
| Native, TLS | 200,000 | 18.3 to 22.9 | 8.8 |
| Native | 600,000 | 81 to 257; 18.4 in one run on a quiet host | 7.5 to 9.8 |
| Kafka listener | 400,000 | 15.3 to 18.3 | 5.4 to 5.6 |
| Kafka | 200,000 | 15.6 to 16.8 | 4.3 to 4.5 |
| Kafka | 300,000 | 20.7 to 22.1 | 5.0 to 5.4 |
| Kafka | 400,000 | 25.1 to 29.7 | 5.6 to 5.9 |
| Kafka, fsync | 25,000 | 26.8 to 28.7 | 3.1 to 3.4 |
| Kafka, fsync | 50,000 | 29.6 to 30.8 | 3.4 to 3.6 |

## With packed values

Three alternating runs of 60 s, with telemetry at 600,000 events/s. Release 0.1.0 got the same generator.

| Version | Worst window's p99 ms | Tail p99 ms | Server cores | Client cores |
| --- | --- | --- | --- | --- |
| 0.1.0 | 40 (contended), 16, 14 | 36, 19, 18 | 11.3 to 11.8 | 7.6 to 8.1 |
| `504d9307` | 35, 32, 36 | 91, 23, 287 | 8.0 to 10.0 | 9.5 to 11.2 |
| `504d9307` without the table and chunk merging | 17, 16, 18 | 66, 19, 21 | 7.5 to 9.6 | 9.3 to 11.1 |

The client's CPU rose by about as much as the servers' fell. The merges were blamed for the p99, and now leave chunks of 8 MiB and more alone; packed
pushes are decoded on workers from 8 KiB. That did not restore the p99; [iceberg.md](iceberg.md) has what was found next.

## With one container for each node

`docs/performance.md` had three alternating runs of 60 s at 600,000 events/s. Eleven of its 18 runs had heavy CPU steal. In the quiet ones, `1d45de08` has 1.86 times the events per core
of 0.1.0 with telemetry (99,000), and 1.5 times with random values (100,000). The Kafka listener takes 1.53 times Kafka's cores. The goals were 2, 2 and 1.5.

| Quiet run | p50 ms | p99 ms | Worst window | p99.9 | Maximum | Tail p99 | Generator lag p99 | Resident GB | Bytes sent per event |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Telemetry | 9.8 | 18.0 | 20.5 | 30 | 55 | 24.8 | 1.0 | 1.6 | 1,266 |
| Telemetry, 0.1.0 | 7.3 | 13.1 | 13.8 | 20 | 41 | 17.9 | 1.5 | 1.2 | 1,836 |
| Telemetry, 700,000/s for 30 s | 10.6 | 21.5 | 22.7 | 35 | 67 | 27.6 | 1.9 | 1.6 | 1,238 |
| Random | 9.3 | 16.9 | 18.4 | 24 | 46 | 19.6 | 1.0 | 1.3 | 5,381 |
| Random, 0.1.0 | 7.7 | 15.4 | 17.3 | 21 | 39 | 19.6 | 2.1 | 1.2 | 5,402 |
| Kafka listener | 8.8 | 15.6 | 16.4 | 21 | 40 | 17.8 | 1.5 | 1.9 | 2,424 |
| Kafka | 5.3 | 14.2 | 15.8 | 28 | 39 | 15.4 | 1.0 | 4.7 | 1,613 |

Runs at 740,000 and 850,000 had heavy steal, and a p99 of 103 and 7,045 ms. **The CPU was paid for with 2.5 ms at the median**: two more handovers, and longer intervals between
requests and journal polls. Keeping requests 4.8 ms apart up to 200,000 events/s should bring telemetry back under 20 ms, and has not been measured on a quiet host.

The changes, apart from the [side thread](container-packing.md#a-side-thread-for-each-loop). Times are microseconds per event in profiles of telemetry at 550,000 events/s, one before
and one after all of them, so they show where the time went and not what each gained alone.

| Change | Before | After |
| --- | --- | --- |
| Fields are read through a final buffer class (`FlatBuffer`). A field of a pooled slice took six virtual calls, and an event has 90 such reads | Setting slots and validating, 0.17 | About 0.1 |
| Small frames are decoded in the loop's read buffer, instead of in a cold pooled one | Decoding, 0.22 | 0.08 |
| A journal loop between 70 and 500 MB/s polls up to 1 ms apart, and does not checksum its own process's entries again | Journal threads, 2.1 | 1.5 |
| Kafka appends keep the least interval between entries, which only native ones did; at 400,000 and 550,000 events/s, with the previous change | Container and journal threads, 4.8 | 4.4 |
| Readers have loops of their own | The shared loop was 86 to 102% busy with random values | |

What did not help:

- **Eightfold thresholds for the optimizing compiler** moved its work into the measured time: 0.4 to 0.85 cores between the 25th and 45th second, against 0.3 to 0.7.
- **Longer intervals**: entries 3 ms and journal polls 1.5 ms apart, or requests 7.5 ms apart with telemetry, raised the p50 by 2 to 4 ms with no gain beyond the noise.
- Four of six runs of one comparison had 5 to 15 cores of CPU steal, and decided nothing.

### What remains

Microseconds per telemetry event at 550,000 events/s, against an estimated floor for each part ([roofline.md](roofline.md), [chunk-encoder.md](chunk-encoder.md), [value-packing.md](value-packing.md)).
The floors are for a core whose other hardware thread is idle; under this load zstd takes about 1.4 times as long.

| Part | Measured | Floor |
| --- | --- | --- |
| Container: requests, results and polls | 2.0 | 0.4, with one request for each writer and node every 10 ms |
| Container: the work on an event, entries and pushes | 1.4 | 0.3 |
| Side thread: unpacking and writes | 2.6 | 1.4 |
| Encoding chunks | 2.5 | 1.7 |
| Journal loops and writes | 1.6 | 0.3 |
| Compiler, controller, uploads, collector | 1.1 | 0.2 |
| Total | 11.2 | 4.3 |

The generator's process takes another 15 µs, 6 of them in zstd. At 950,000 events/s the two kept 25 of the 32 hardware threads busy, with a p99 of 500 ms, so 1,200,000 on this machine needs
a cheaper codec for values. A codec of our own could provide that, but compression is to come from a library.

Not built, because the profile bounds each gain:

| Design | At most | Why not |
| --- | --- | --- |
| Receive entries at the address of the disk write | 0.2 µs for random values, 0.05 for telemetry | The socket's copy would then take the cache misses, and writes would lose their huge pages |
| Several journal loops | Nothing | The loop is 18% busy with telemetry and 30% with random values |
| Hand-encoded results and replica messages | 0.15 µs | A second encoding of each message |
| `vmsplice` for replica writes | About 0.7 µs for random values, by estimate | No use with TLS, and the memory must stay unchanged until the peer has read it |
| Kafka fetches that return the producer's batch | 1.1 µs for that listener | See [kafka-throughput.md](kafka-throughput.md) |
