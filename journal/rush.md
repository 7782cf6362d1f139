# Following a rush

The problem: a tenfold surge on 30% of the load takes a stream from about 210 to about 670 segments in 30 s, under 64 writers.
Whatever costs "segments times writers" is then paid hundreds of times.

Except where noted, runs were on a 32-core machine that other work kept at a load average of 35 to 110. Latencies there say
little, so changes were judged by their share of a profile (async-profiler, 20 s of the growth) and by counts. Each figure is one
run. No change was timed by itself on an idle machine.

## What each change gained

| Change | How it was found | Before | After |
| --- | --- | --- | --- |
| `SegmentMap` replaces only the affected intervals | Each split rebuilt a tree of all segments, in every writer | 3.8% of the client's CPU in `learnSegments` | 0.8% |
| Checkpoints pack writer entries, and encode each slice once | Checkpoints were 33% of a node's allocation | 3.0-3.4% of a node's CPU | 1.6-2.1% |
| Finished segments are encoded and totalled once | `describe` after 100,000 epochs, against a new stream | 34 ms against 15 | 12 ms against 15 |
| A writer skips to the latest layout | A writer that was idle for 100,000 epochs made a round trip for each of about 1,560 per range | 2,770 ms | 20 ms |
| The first report after a failover causes no split | The segment count jumped in the 2 s after each kill | +135, +118 (at half the rate and target) | +6, +31 (full rate), but +93 in the 2 s after the +6, around the restart |
| No load report while the journal refuses scaling steps | A chaos run with 1,000 writers kept starting operations that could not finish | | Unit test only; that run was not repeated |

Of the remaining checkpoint time, about 85% is `createCheckpoint`, which visits every writer of every segment.

With the first four changes, one run on an idle machine had 462 splits, a worst window p99 of 14.0 ms and a longest stall of
39.7 ms. The state before them was not run there, so it may have met the targets too.

## Runs with default settings

Commit 3829ec2, on a 32-core virtual machine that ran nothing else, with journals on ext4 and the emulator on tmpfs. These are all the
runs; none was repeated, and none had a violation. CPU steal is summed over the cores.

| Scenario | Seed | Splits | First split (s) | Worst window p99 (ms) | Longest stall (ms) | Generator lag p99 (ms) | CPU steal / wall time (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `rush` | 1157436426 | 468 | 1.38 | 33.3 | 85 | 2.8 | 318 / 119 |
| `rush` | 1673594847 | 484 | 0.66 | 186 | 362 | 7.1 | 764 / 116 |
| `rush` | 2081766987 | 429 | 1.41 | 99.8 | 228 | 6.8 | 663 / 116 |
| `rush --kill-nodes` | 1709062087 | 443 | 1.51 | 317 | 803 | 10.8 | 210 / 122 |
| `scale-out` | 299718267 | | | 12.9 | 97 | 0.8 | 13.5 / 58 |
| `scale-out` | 1563970916 | | | 9.2 | 83 | 0.5 | 2.5 / 55 |
| `ingest`, emulator on ext4 | 1904421348 | | | 7.4 | 20 | 0.3 | 6.3 / 86 |

The rush misses its 20 ms p99 on all three seeds, and its 100 ms stall on two. The four rush runs shared one virtual machine, and the
others ran on a second one a few minutes later. The evidence points to contention on the first one's host: the three seeds' p99 ranks
as their steal does, and the worst seed had a p99 of 81-209 ms from 75 s to 100 s, at the base load, where the best had 7-9 ms. It is
not proof. Steal was not recorded per second, and the one run that met the targets was at an earlier commit (ef2e6eb, seed
1693979554). Three seeds on an uncontended host remain to be measured.

`scale-out` evened the load in 5.8 and 5.4 s. `epochs` (seed 1760533667, 5.7 s of steal in 78 s) took 10.0 ms for a split after
100,000 epochs against 14.4 ms on a new stream, 2.9 against 3.5 ms to open a writer, and 3.8 against 4.3 ms to open a tail reader.

## Wrong guesses

**That G1 was the top cause of p99.** On the busy machine nodes had about 180 young pauses in a run, with a median of 13 ms, and
the generator's had a median of 25 ms. Alternating runs at a fifth of the rate and target, while the load average fell from 95 to 53:

| Collector | Worst window p99 (ms) | Time in safepoints per node (ms) | Largest node (MB) |
| --- | --- | --- | --- |
| ZGC, 768 MB soft limit | 54.5 | 152-228 | 1,440 |
| G1 | 70.7 | 1,653-1,797 | 971 |
| ZGC, 768 MB soft limit | 44.0 | 70-88 | 1,375 |
| G1 | 23.8 | 1,033-1,164 | 1,026 |

ZGC pauses a tenth as long and takes 400 MB more, but p99 followed the machine's load, not the collector. G1 met the target in the
run at ef2e6eb, so it stays.

**That past epochs slow scaling.** Before any change, a split after 100,000 epochs took 24 ms against 36 ms on a new stream, and
epochs ran at 880-1,220 a second throughout. The controller keeps no past epochs, and a checkpoint is written only after the log has
grown by eight times the size of the last. The new stream is slower in both runs, probably because it is measured after less compilation.

## The last comparison

Alternating runs, without and with `G1NewSizePercent=40`. The worst window p99 was 50.2, 15.0 and 17.9 ms without it (387, 6 and
4 s of CPU steal), and 18.0, 16.3 and 13.9 ms with it (75, 5 and 3 s), so the flag is not what made three earlier runs on the
development machine slower (29.3, 71.2 and 18.4 ms; seeds 353167856, 646937048 and 1447935255).

## What remains

- Several runs with journals on the shared disk had a stall of seconds without an injected fault. One run with the same seed and
  settings on tmpfs had none, which points to the disk, but the cause was not established.
- The backlog of such a stall looks like a surge: one took the stream from 455 to 891 segments. Leaving old batches out of the load
  would hide a real overload too, so it was not tried. Parts between 25% and 50% of the target never merge back.
- Moves to an added node happen in one round, onto code that is not yet compiled. The p99 of those two seconds was 125 and 162 ms on
  the busy machine. Smaller rounds were not tried.
- A new stream that received 300,000 events/s at once had 1, 38, 204 and 223 segments at 0, 1, 2 and 3 s, and then stayed. Its p99 was
  1,180 ms in the first second, and 57 ms in the fourth.
- One key at 30,000 events/s was isolated in one epoch. The p99 of its neighbours, from the same writer, was 8.6 and 10.5 ms with
  it and 9.2 and 9.8 ms without.

## With packed containers

One run at `5c3da19a` missed with a worst window of 22.4 ms, and one at `ec8cbe11`, with a shorter cooldown, held with 17.2 ms. In the latter, the generator's G1 pauses were
12 ms at the median and up to 49 ms, against 5 ms on the nodes. The generator now uses ZGC, as in the other scenarios, and [splits are spread over time](interference.md#the-burst-on-a-quiet-machine).
Three consecutive runs at `7da97270` followed, none with a violation:

| Seed | Splits | First split (s) | Worst window p99 (ms) | Longest stall (ms) | Segments before, at most and after | CPU steal (s) |
| --- | --- | --- | --- | --- | --- | --- |
| 1415268297 | 463 | 1.3 | **549** | **1,057** | 191, 654, 321 | 235 |
| 619333068 | 436 | 1.5 | **28.8** | 90 | 190, 625, 303 | 55 |
| 857448371 | 486 | 1.5 | 14.1 | 65 | 190, 676, 329 | 1 |

Only the run on a quiet host holds. In the others the worst outliers are journal syncs, of 249 and 50 ms, and the first one's generator lagged by 82 ms at p99.
The quiet run's longest step is one `ListChunks` of 31 ms on a container's loop, which an earlier run showed too.

## Merging back

One run at `9080d811`, at a tenth of the rate and target and with `--cooldown 90s`, had 234 segments before the rush and 754 at most. The load had subsided at 55 s. There were 327 at 90 s, and 287 from 130 s on,
so 90% of the added segments merged. A merged segment waits for another `scaling.merge-delay`, hence the two steps.

## Runs on release 0.1.0

All three verify every event, and use the common method and hardware, with journals on ext4 and the emulator
on tmpfs. No run had a violation.

### `bench rush`

```
bin/tierstream bench rush --object-store-dir /dev/shm --plot rush.svg     # stores 16 GB
bin/tierstream bench rush --object-store-dir /dev/shm --kill-nodes
```

The base load is 100,000 events/s, with a segment target of 1 MB/s. Three regions with 30% of it grow tenfold during
`--duration` (30 s), to 370,000 events/s in total, and subside in a third of that time. A `--cooldown` of 45 s follows.

| Field | Meaning | Target | One run |
| --- | --- | --- | --- |
| `split_count` | New boundaries from the start of the growth until the load has subsided | At least 200 | 428 |
| `first_split_delay_s` | From the first overload to the first split of an overloaded segment | At most 3 | 1.2 |
| `worst_window_p99_ms` | The highest append p99 of any 10 s window | At most 20 | 13.3 |
| `max_key_stall_ms` | The longest wait for an acknowledgement | At most 100 | 35 |
| `initial_`, `peak_`, `final_segment_count` | Before the growth, at most, and after the cooldown | | 195, 622, 325 |

The run had seed 1326553818, 5 s of CPU steal and no violation.

A segment is overloaded when it has several keys and the load that the generator offers to its range exceeds the target.
The layout is polled every 100 ms. `overload_p50_s`, `overload_p99_s` and `overload_max_s` describe how long each overload
lasted. More segments remain than before, because a split aims at 50% of the target and only segments under 25% merge.

The plot shows another run.

`--kill-nodes` kills the controller's leader a quarter into the growth and another store two thirds into it, and restarts each
after a second. A reader group of four members follows the tail, and a second one reads from the start afterwards. With seed
1709062087 and 210 s of CPU steal, each verified all 15,023,287 events. That run had 443 splits, a worst window p99 of 317 ms and a
longest stall of 803 ms.

### `bench scale-out`

```
bin/tierstream bench scale-out --object-store-dir /dev/shm
```

Adds a fourth node at the end of the warm-up, at 100,000 events/s. `even_load_after_s` is the time from its launch after which no
store has more than 1.25 times the offered load of another. `cluster start --nodes 4` adds a node to a local cluster.

| Seed | `even_load_after_s` | Shares before | Shares after | `worst_window_p99_ms` | `max_key_stall_ms` | CPU steal (s) |
| --- | --- | --- | --- | --- | --- | --- |
| 299718267 | 5.8 | 32-36% | 24-26% | 12.9 | 97 | 13.5 |
| 1563970916 | 5.4 | 33-34% | 24-26% | 9.2 | 83 | 2.5 |

### `bench epochs`

```
bin/tierstream bench epochs --epochs 100000 --object-store-dir /dev/shm
```

Splits and merges 64 ranges concurrently, with an append after each epoch. It measures a new stream before that, and the old one
afterwards, in JVMs that have run longer. These are the medians of one run, with seed 1760533667 and 5.7 s of CPU steal:

| Operation (ms) | New stream | After 100,000 epochs |
| --- | --- | --- |
| Split | 14.4 | 10.0 |
| Merge | 14.8 | 9.9 |
| Open a writer, until its first acknowledgement | 3.5 | 2.9 |
| Open a tail reader | 4.3 | 3.8 |
| Describe | 7.6 | 5.0 |

Each tenth of the run had 1,690 to 2,050 epochs a second.
A writer that was idle through all epochs appended to every range in 9.6 ms. Past segments are in the bucket, and a seek by
time skips them: see history.
