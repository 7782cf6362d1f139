# Thread priorities at 2,000,000 events/s

## Problem

At 2,000,000 telemetry events/s, the best second had a p99 of 17 ms, a typical one 21 to 35, and single seconds 50 to 170. Seven or eight cores were idle, while six to ten threads waited for one.
The slow appends were in client loops that had no core for 25 to 60 ms; the nodes' slowest commit in one such run took 35 ms.

## Method

`bench ingest --payload telemetry --rate 2000000` on a quiet 32-core machine. A script changed the scheduling of the processes' threads, or a prototype's intervals, in phases of 2 or 3 s.
Each cell has the median and the greatest p99 of a variant's 10 to 15 seconds, in ms. The medians repeat only to about 2 ms, and a slow phase spills into the next. The first run used a fixed order, and the others a random one.
Each column had another machine. "Background" is tiering, uploads, tables, the nodes' compilers and the emulator. Two more series lost 2 to 8 cores to steal, and decided nothing.

| Variant, by itself | Defaults | Without tables | A table commit every 3 s, and wake-ups 1 ms apart |
| --- | --- | --- | --- |
| None | 33.0; 64 | 20.7; 34 | 18.9; 69 |
| Generator threads wake 1 ms apart instead of 0.48 | | 19.3; 24 | |
| Pushes 7 ms apart | | 19.6; 55 | |
| Wake-ups 1 ms and pushes 10 ms apart | 21.8; 42 | | |
| Background at nice +19 | | 18.4; 27 | 19.7; 46 |
| Background in `SCHED_IDLE` | 20.2; 41 | 19.8; 35 | 21.0; 38 |
| Background on 8 cores, and all else on 24 | | 19.2; 25 | |
| Slices of 300 µs for the generator's threads and loops | 23.7; 37 | 19.1; 158 | |
| Three times the weight for the generator's session | 27.8; 50 | | |
| The generator on 14 cores, and the nodes on 18 | 20.0; 38 | 18.6; 27 | 19.7; 107 |
| Separate cores for writers, for the nodes' loops, and for the rest | 18.7; 23 | 18.6; 22 | |
| Only the generator's threads confined | | 26.5; 161 | |
| Rounds of at most 5 ms instead of 8 | 32.2; 159 | | |
| The same, and writes 1 ms apart | 50.6; 129 | | |
| Rounds of at most 6 ms | | | 25.1; 138 |
| The same, with background at +19 and the sleeps below | | | 21.1; 56 |
| A thread that is behind sleeps 10 µs every 1.5 ms, so that the kernel places it again | | | 21.8; 105 |

Fewer wake-ups save the generator 0.3 cores. A round of 6 ms lowers the best seconds by 1 to 2 ms and costs 0.7 cores in all; **by itself it was worse**, and it is kept only because the best whole runs had it.

| Whole runs, one each | Measured, s | Worst window's p99, ms |
| --- | --- | --- |
| Defaults, as the machine's first run; as its second | 40; 65 | 80; 44 |
| `table.enabled=false` | 40 | 29 |
| Wake-ups, rounds of 6 ms and sleeps, with three compiler threads and one carrier of virtual threads | 62 | 63 |
| Wake-ups, rounds of 6 ms, and background at +19 | 62 | 20.2 |
| At 1,800,000/s: wake-ups, rounds of 6 ms and sleeps | 62 | 19.6 |
| At 1,800,000/s: without the sleeps, as the machine's first run, with up to 1 core of steal | 40 | 54 |

## Why a few more cores cost 50 ms

The worst seconds are those in which the compilers take one core more, or a table is committed. A commit takes about 1.8 core-seconds, half of it in several hundred requests of the AWS SDK.

The likely mechanism was not traced. Above about 85% utilization, Linux stops searching for an idle core at a wake-up, and the load balancer moves a queued thread only tens of milliseconds later.
The load takes 24 of 32 cores, so a short burst crosses that line. And each node's session has the weight of the generator's, so on a shared core a tiering thread at nice +5 outweighs a generator thread about three times, and a compiler thread ten times.

## The price of a low priority

A collection pause begins when every thread has reached a safepoint. These are the times to reach it, in phases of 20 s at 200,000 events/s, on a machine with a load average of 40 to 140.

| Nice value of tiering and uploads | Pauses | The three longest, ms | The worst second's append p99, ms |
| --- | --- | --- | --- |
| +5 | 20 | 2, 3, 7 | 397 |
| **+10** | 25 | 3, 5, 12 | 481 |
| +19 | 23 | 16, 44, 156 | 1,606 |

## Decision

Background threads run at +10, and so does the compiler once the warm-up has ended. +19 gave the best run on a quiet machine, but a busy neighbour then pauses a node for a large part of the failure timeout.
`SCHED_IDLE` is lower still, and an unprivileged thread cannot leave it. Confining threads to cores needs knowledge of the whole machine, so neither a node nor the benchmark does it.

The priorities, the wake-ups and the round together, alternating with `38907fa0`, for 31 s after 25. The value +10 was not timed by itself.

| Build | p50, ms | Worst window's p99, ms | Server cores |
| --- | --- | --- | --- |
| Before | 16.1†, 12.3, 11.9 | 127†, 59, 109 | 13.1†, 12.9, 13.0 |
| After | 12.4, 10.8, 11.3 | 56, 25, 41 | 13.5, 12.9, 13.0 |

† 0.4 cores of steal. [The final comparison](final-comparison.md) has the runs of 60 s.

## Random values

They had seemed slower than on `a72a80b2`, and a round that counts bytes was the proposed remedy. In phases at 600,000 events/s, the default had a median p99 of 15.5 ms. Rounds of at least 4 and 5.5 ms had 16.5 and 17.1,
and writes 1 and 3.5 ms apart 15.2 and 16.5. Nothing was changed.
