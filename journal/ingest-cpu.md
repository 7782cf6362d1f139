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
connections gained more than anything else, so one connection for each node is the next design to build.

Three alternating runs at 600,000 events/s, `baseline` against `7bc76ef`: 11.9 to 13.1 against 11.5 to 12.0 cores, and a p99 of 13.2 to
31.2 against 13.7 to 19.8 ms. 1,000,000 events/s is acknowledged, but with a p99 of 37 to 75 ms.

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
