# 100,000 streams, and seeks after a restart

All runs had three nodes and the generator on 16 cores of a 32-core machine whose other cores were overloaded (load average 80 to
200). Each figure is one run. The load is `bench many-streams` at 100,000 events/s with a warm-up of 10 s, unless stated.

## Object writes

The scenario reported 4,947 writes per GB and 4.9 written bytes per value byte. Compaction and index pages were suspected, and were
not the cause. The scenario flushes every stream before it verifies it, and each flush stored a manifest of the container's 11,000
streams. A flush now stores one only if a record has been logged since the last: 87 writes per GB and 1.145 bytes.

Compaction by age does not occur in so short a run. With `compaction.max-age=5s` and `catalog.interval=5s`, 30,000 streams at 30,000
events/s gave 16,204 writes per GB and 2.5 bytes, so a short age is expensive. With the defaults a container compacts at most 3.3
streams a second, which at 100 MB/s bounds nine containers at 600 more writes per GB, and the daily mean is 23. Those two figures are
calculated; no run lasted a day. That short run also paused a node for 3 s three times: all 1,312,575 events verified, with
checkpoints of 0.7 to 0.8 MB.

## Append latency

A CPU profile with timestamps showed what held a container's loop for 14 ms or more:

| Stall | Before | Change | After |
| --- | --- | --- | --- |
| Checkpoint | 40-75 ms every 2 s | Changed streams are encoded 256 at a time, the rest on a worker. The interval grows by 4 KiB for each stream | At most 24 ms |
| Index update | Up to 60 ms at its start and 38 ms at its commit | Changes are sorted on a worker. Keys are compared without a comparator chain | None seen |
| Manifest | 14-36 ms every 30 s | The same stepwise encoding | At most 24 ms |
| Window commit | 14-64 ms every 6 s | One grouping pass instead of three | 14-52 ms, so no clear gain |

A checkpoint that is encoded on a worker lies later in the log than its state. Entry headers name the position of the state, and
recovery searches from there for the first checkpoint. Checkpoints of at most one entry, and those that a full journal or a move
asks for, are still written at once. Delta checkpoints were not built: truncation needs the idle streams written again anyway.

The controller leader spent 40 to 120 ms on each round of load reports, much of it in lookups in a tree of streams, which is
now a hash map.

| Code and collector | p99 of the six measured 5 s intervals (ms) |
| --- | --- |
| Before, G1 | 50, 62, 67, 71, 70, 59 |
| Before, ZGC | 86, 65, 68, 60, 74, 186 |
| After, G1 with compact headers, 8 MiB regions, huge pages and tenuring threshold 1 | 23, 28, 27, 20, 16, 32 |
| After, ZGC with compact headers and 1 GiB touched at start | 19, 18, 14, 17, 31, 14 |

These flags applied to the generator too. ZGC alone gained nothing. Without a soft heap limit it let the heap fill, and two threads
waited 131 and 158 ms for memory.

## G1 or ZGC

ZGC here has compact headers, `-Xms512m` and a soft limit of 1 GiB, for the nodes only. With the scenario's defaults it gave a p99 of
14.1 ms, 15.9 ms in the worst window, and no allocation stall, on 5.8 server cores. G1 gave 23.8 and 26.8 ms on 7.2 cores.
`bench ingest --rate 200000 --warmup 10s --duration 15s` on tmpfs:

| Collector | Append p99 | Maximum | Server cores | Largest node |
| --- | --- | --- | --- | --- |
| G1 | 10.3 ms | 35.8 ms | 5.60 | 0.98 GB |
| ZGC | 9.7 ms | 27.4 ms | 6.15 | 1.65 GB |

G1 stays the default: in this one pair ZGC cost a tenth more CPU for each event, and it was not run at the highest rates.

## Seeks and restarts with two years of history

Restart time does not depend on history. The reported 3.6-6.1 s against 2.7-2.9 s did not recur: five restarts each took 3.5-4.0 s
for the new stream and 3.8-4.1 s for the long one, before any change.

The seeks of `bench long-history` start while the nodes still warm up, and the warm-up never read tiered data. Each of its rounds now
flushes and seeks, with an index that is written at once. The slowest seek fell from 1,542 to 544 ms, and the median stayed at 293.

The slow first seek of `bench replay` is in a new reader process, on nodes that have run for a while. It was not investigated.

## What the pauses copy

In a run with collection logs, a node kept about 260 MB. Its young collections took 11 to 50 ms, about every 3 s. Each copied 8 to 22 MB
of survivors, and spent up to 11 ms scanning old objects that point to them. The survivors are presumably each stream's runs and
index entries, which live for a window; no allocation profile confirmed that. The cause is not fixed. The manual no longer suggests
ZGC, since it costs other loads CPU and memory, and a default must not need a flag. That run had a p99 of 79 ms, and the next, with
more work, 17.5 ms: on this machine the other cores' load matters more than the code.

## Compaction and retention, measured

With compaction saturated (`compaction.max-age=1s`), 60 s of load made 417 writes per GB. The calculated bound is 680.

A retention of 30 s emptied 106,750 streams 158 s after the load ended, while the controller committed up to 1,000 truncations a second.

## Runs on release 0.1.0

```
bin/tierstream bench many-streams --duration 20s --object-store-dir /dev/shm
```

Each of `--keys` (100,000) keys has its own stream and writer. The Zipf exponent is 1.2, so a few streams are busy and most nearly idle.
During the load, 50 more streams are created each second in open loop; `create_to_acknowledgement_p99_ms` counts from the time at which each
was due. Every stream is then flushed and verified. `load_object_writes_per_gb` counts the writes during the load, and
`object_writes_per_gb` also those of the set-up and the verification.

Compaction by age starts only after a day. `--set compaction.max-age=1s` keeps it at its greatest rate, 3.3 streams a second in each
container. One run each at 100,000 events/s, with journals on one disk and no violation. The first had the common hardware
and 5 s of CPU steal, and the second only 16 cores of a busy machine.

| Figure | Defaults | `--duration 45s --set compaction.max-age=1s` | Goal |
| --- | --- | --- | --- |
| Append p99, whole run and worst 10 s window | 13.8 and 14.3 ms | 17.5 and 24.4 ms | 20 ms: met with the defaults |
| Creation to first acknowledgement, p99 | 52 ms | 45 ms | 100 ms: met |
| `object_writes_per_gb` | 90 | 1,339, most of them after the load | |
| `load_object_writes_per_gb` | 56 | 417 | 1,000: met |
| Written bytes per value byte | 1.12 | 1.40 | |
| Resident memory of the largest node | 1.55 GB | 1.54 GB | |

With this many streams a node's garbage collections take 11 to 50 ms, about every 3 s, which limits the append p99.

`--retention D` gives every stream that retention, and waits until all are empty instead of reading them. With
`--rate 10000 --duration 120s --retention 30s --set catalog.deletion-delay=10s`, on 16 overloaded cores, `expiry_s` was 158 for 106,750
streams, and no start time was early. That time is the retention, one pass of the controller and one `catalog.interval`.

## With the position barrier

A creation is now confirmed only after every live node has synced its position file, in rounds that concurrent changes share. One run at `df3d0888` on a quiet 32-core machine, with 10,000 streams and 50
creations a second, had 25 ms at the median and 56 ms at p99 from a creation to its first acknowledgement. So the barrier was left as it is. A run with 100,000 streams was ended before its report.
