# The commit path at 1,800,000 events/s

## Problem and method

One machine held 900,000 telemetry events/s at a p99 of 20 ms. Containers took 1.9 µs an event and the journal 0.75, against budgets of 1.1 and 0.5.

All runs are `bench ingest --payload telemetry` on a 32-core virtual machine, for 10 to 25 s after a warm-up of 15 to 22. Each row is one run, or one "phase" of
3 to 4 s in a run whose settings changed in turn. Half of the runs lost 0.5 to 6 cores to steal, and say nothing about latency; † marks those that are quoted.
The client, the codecs and tiering changed between the sections.

## The segment target

| Target, MB/s | Events/s | Segments | p50, p99 ms | Server cores | Of which containers | Stored bytes for each value byte |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 1,200,000 | 598 | 11.5, 155† | 11.9 | 3.5 | 0.093 |
| **16** | 1,200,000 | 181 | 22.8, 236† | 11.8 | 3.1 | 0.093 |
| 32 | 1,200,000 | 78 | 8.1, 20.1 | 10.4 | 2.9 | 0.095 |
| 64 | 1,200,000 | 37 | 7.8, 15.2 | 10.4 | 2.8 | 0.099 |
| **16** | 1,600,000 | 194 | 9.3, 26.9 | 12.1 | 3.0 | 0.093 |
| 32 | 1,600,000 | 101 | 8.9, 26.9 | 11.7 | 3.0 | 0.093 |

Steal spoiled the pair that was to repeat the [earlier gain of 16 over 4](container-packing.md). The default is 16: 32 has the same p99, and beyond 16 a segment's
window spans several slices, and stored bytes rise. It costs three things.

- A region's replay at 100,000 events/s fetched 1.08 bytes for each stored one, and 1.11 at most, against 1.04 [before](replay.md). The limit is 1.2.
- A stream has a quarter of the segments, so a reader group can use a quarter of the members. `--segment-target` and `--split-at` give it more.
- At 100 to 120 MB/s, the controller's test scenarios loaded the busiest store 1.3 to 1.44 times the mean, instead of under 1.25. Those tests now set 4 MB/s themselves.

`bench rush` sets its own target.

## The roofline

A profile at 1,600,000 events/s, without the profile's own overhead:

| Part | Cost | At that rate, ns an event | What limits it |
| --- | --- | --- | --- |
| Checking and logging events, and compacting entries | | 650 | Flat. 450 + 70 in a single-threaded microbenchmark, a fifth of it cache misses on the writer's slot |
| Selecting a tail reader's blocks | | 200 | 80 in that microbenchmark |
| Sending entries and pushes | 650 bytes an event | 450 | The kernel's copy |
| A request and its result | About 15 µs, two thirds of it in TCP | 650 | The number of requests |
| A replica's write and its mark | 250 µs, whatever the size | 390 | Five wake-ups, four of them for the disk |
| The replica's loop | | 600 | Copies, and a wake-up for each entry and write |

Half of it is paid for each message or write, so it falls only as the intervals grow, and those are latency. At 1,800,000 events/s, containers and their
side threads take 2.1 µs and the journal 0.7, and the nodes handle 160,000 events/s for each core. At 1,200,000, they took 9.1 cores where 170,000 for each allows 7.1, and tiering 3.2 of them.

## Changes

| Change | Gain by itself |
| --- | --- |
| From 130 MB/s, a replica's writes are up to 2.5 ms apart instead of 1, and entries are cut no more often than 65% of their sync time | At 1,200,000/s, the journal's loops took 0.80 cores instead of 0.89, and its disk threads 0.43 instead of 0.64. At 1,800,000, the disk was 57% busy; it was 80% at 1,600,000 |
| That limit is 2 ms | The sync stage had grown from 1.8 to 3.0 ms, and is 2.6 to 2.8. Not timed in pairs |
| A container polls twelve times in a request interval, 200 to 500 µs apart, instead of 500 above half a core | A phase with 200 µs at 600,000/s: p50 4.9 ms instead of 5.5, and p99 8 to 9 instead of 9 to 11, for 0.07 cores. The rule itself has not run at that rate |
| `LargeBufferPool` has no lock, and a thread maps three blocks of each size ahead | Not timed. Page faults on new slabs took 2% of a core, appends stalled for up to 12 ms of CPU time, and client loops had waited for a preempted holder of the lock |

## Not kept

| Attempt | Result |
| --- | --- |
| Huge pages for the heap and `malloc` | 12.6 server cores at 1,600,000/s, against 12.1 |
| No side thread | 3.78 cores on the loops, against 3.05 and 0.62. It stays, because fuller loops need more containers |
| Loading all writer slots of a request first | 55 ns of 640 in the microbenchmark. It had [lost on real nodes](ingest-cpu.md) |
| No checks of Netty's reference counts | Nothing in the microbenchmark |
| No poll delay | At 600,000/s, p50 4.5 ms for 0.4 cores, which takes the loops close to the limit that adds containers |
| Tiering yields after each page; slices of 20 ms for background threads; those threads on nine cores | No visible gain† |
| The compiler at nice +5; it and tiering at +12 | The same spikes, and at +12 a slower ramp |
| The next batch as the previous one's mark | By arithmetic, equal to a longer interval: half the writes, but a commit takes two periods |
| JDK 25's ahead-of-time profiles | Not built. The late compilations are hundreds of different methods, so only a training run of a loaded cluster in each build would cover them |

## What stands in the way

At 1,800,000 events/s without steal, a typical second has a p99 of 18 to 30 ms, with a median of 11 to 12, and seven to ten cores are idle.

| Run | Worst window's p99, ms | Seconds 22 to 24, p99 of each |
| --- | --- | --- |
| Defaults, with writes up to 2.5 ms apart | 57 | 78, 47, 38 |
| Five containers | 92 | 45, 65, 95 |
| Five containers, `table.enabled=false` | 30 | 18, 31, 16 |
| The generator on 14 cores and the nodes on 18, and the compiler at nice +5 | 34 | 38, 41, 48 |

- **The first table commit** comes 22 s into the load. It lists all chunks, in steps of up to 8 ms on the containers' loops, reads their footers, and starts a burst of compilation. Which of these delays appends is not known.
- **The slowest appends wait in client loops that have no core**, for 25 to 100 ms. This kernel packs woken threads on busy cores, and gives the generator's 11 running threads the weight of one node's four.
- **The compilers take 0.5 to 2.3 cores** for the first 20 s at the full rate, and the worst seconds are those in which they take most.
- **Four containers run at 80 to 90% of a core**, and the controller may add the fifth only after the warm-up. A loop's CPU says little: it is about 70% at 200,000, 300,000 and 450,000 events/s, since a loop with spare time uses smaller batches.
- Each node's collector pauses for 7 ms every 3 s.

With TLS at 1,200,000 events/s, before these changes, the containers took 6.2 cores instead of about 3.5, and the nodes 14.9. TLS has no side thread, and encryption takes about 1.2 µs an event on the loops. The highest rates were not compared.

At 50,000 events/s, the two limits of 5 ms and 2.5 cores pull apart. The compiler, tiering and the controller add about 0.7 cores to these phases:

| Variant | p50, p99 ms | Containers and journal, cores |
| --- | --- | --- |
| Default | 3.5, 5 to 7 | 2.5 |
| No poll delay | 3.1, 5 in two seconds of three | 2.8 |
| Entries and writes 1.5 ms apart | 3.6, 6 | 2.1 |
| One loaded container instead of three | 3.8, 6 to 7 | 1.5 |

One container without a poll delay may meet both. It was not tried, since a failure would then stall every key, and a store without compiled code would take over.
