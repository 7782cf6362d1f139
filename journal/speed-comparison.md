# The speed changes against `8798e18f`

[The manual](../docs/performance.md) has the commands and the verdicts. Each table is in the order of its runs, on a quiet 32-core machine (AMD EPYC) with default settings.
Journals are on its one disk and the emulator on tmpfs, unless a row says otherwise. A letter names the machine; each was fresh, and first ran an unreported load.
Every event was verified. Times are in ms. "Steal" is in cores: the mean, and the worst 10 s; † marks 0.3 or more. "Lag" is the generator's p99, and "MiB" the largest node's resident memory.

## Telemetry at 2,000,000 events/s

```sh
bin/tierstream bench ingest --payload telemetry --rate 2000000 --warmup 25s --duration 60s --object-store-dir /dev/shm
```

A script read the CPU time of every thread once a second, in all runs. All passed their full rate with a flat backlog and no violation.

| Machine | Build | Seconds | p50 | p99 | p99.9 | Max | Worst window | Tail p99 | Lag | Server cores | Client cores | Events/s a core | MiB | Stored | PUTs/GB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | `8798e18f` | 60 | 11.1 | 38.9 | 109 | 255 | 89.1 | 42.2 | 14.7 | 12.22 | 9.90 | 163,644 | 1,539 | 0.088 | 18.6 | 0.03, 0.1 |
| A | `e5dbe013` | 60 | 10.4 | 21.5 | 35 | 86 | 25.0 | 24.7 | 4.2 | 12.62 | 10.50 | 158,476 | 1,472 | 0.088 | 20.3 | 0.01, 0.0 |
| A | With `-XX:ParallelGCThreads=4` | 30 | 10.8 | 24.3 | 39 | 82 | 26.2 | 27.1 | 6.5 | 13.01 | 10.60 | 153,702 | 1,362 | 0.087 | 20.4 | 0.03, 0.1 |
| A | `8798e18f` | 60 | 10.2 | 21.8 | 43 | 102 | 26.9 | 25.5 | 5.4 | 12.54 | 10.23 | 159,467 | 1,487 | 0.087 | 19.9 | 0.01, 0.0 |
| A | `e5dbe013` | 60 | 10.6 | 27.3 | 65 | 111 | 36.4 | 30.6 | 7.3 | 12.97 | 10.67 | 154,240 | 1,554 | 0.087 | 20.2 | 0.01, 0.0 |
| A | With `-XX:ParallelGCThreads=4` | 30 | 10.8 | 24.4 | 38 | 67 | 29.8 | 28.3 | 2.1 | 11.95 | 10.02 | 167,445 | 1,425 | 0.088 | 18.0 | 0.01, 0.0 |

Every run misses 20 ms and 170,000 events/s a core, and the builds do not differ beyond their ranges. Fewer collector threads gain nothing.
Seconds 82 to 84 had a p99 of 36 to 141 ms in each run of 60 s, while the nodes' compilers took 0.6 to 4.2 cores more than usual.
