# The slowest 1% of appends, and the first seconds

## Method

`bench ingest --payload telemetry` on a quiet 32-core virtual machine, with the journals on one disk. A prototype logged each iteration of a container, journal or
client loop that ran or waited for a core for over 3 ms, with the thread's CPU time, run-queue time and collector time. "Phases" are variants that took turns
of 3 s in one run; their figures are medians of the seconds. Other rows are single runs, and differ by about 20% in p99. The client's batching changed between the sections.

## Time slices

The kernel lets a running thread finish a slice of 2.8 ms, and ticks every 4 ms. A commit passes through about ten wake-ups, each of which may land behind a
tiering or compiler thread. A lower priority changes that thread's share, but not this wait. Phases at 900,000 events/s:

| Variant | p50 ms | p99 ms: lowest, median, highest second |
| --- | --- | --- |
| Default | 8.96 | 15.7, 17.2, 26.5 |
| **Slices of 100 µs for the disk's threads and the collector, and 300 µs for the loops** | 8.24 | 12.5, 14.5, 18.6 |
| The same, and 300 µs for the client's loops | 8.32 | 12.9, 15.6, 21.2 |
| `SCHED_IDLE` for tiering, uploads and the compiler | 8.83 | 14.6, 18.0, 30.3 |

`TimeSlice` requests the short slices, and gives the journal's loop 100 µs too, because the disk's threads inherit it.

## The collector

| 900,000 events/s | Pauses a second, all nodes | Median pause, ms | Append p99, ms | Server cores | Resident MiB |
| --- | --- | --- | --- | --- | --- |
| G1, young generation of 100 MB | 3.4 | 5.3 | 17.8, with short slices half of the time | 10.4 | 2,048 |
| The same with four threads, huge pages and a touched heap | 4.1 | 5.7 | 19.6 | 10.8 | 2,069 |
| ZGC with a soft limit of 512 MB | 18 | 0.3 | 23.7 | 11.3 | 2,427 |

ZGC removes the pauses but not the tail: it takes more CPU, and the loops had more long iterations. Without a soft limit it was worse still (p99 38 against 24 ms at
600,000 events/s, and 1.2 GB more). It also has no compressed references, which the heap limits assume. G1 stays.

Of a pause with four threads, copying about 6 MB of survivors took 4.0 ms, roots 2.1, and the serial steps 2.0. The survivors are what is in flight, so a larger young
generation makes pauses rarer by more than it makes them longer. With 100 MB, the nodes were paused for 34 ms a second in all at 1,200,000 events/s; with 460 MB,
for 15 ms at 1,600,000. It is now 256 MB. With that, and less allocation in tiering and checkpoints, one run at 1,200,000 had 0.8 pauses a second instead of 3.4, of 7.5 ms at the median.

## What remains

Milliseconds a second in iterations of over 3 ms, summed over threads, with short slices. The run at 1,200,000 events/s had CPU steal, and that at 1,600,000 had the larger young generation.

| Cause | 600,000/s | 1,200,000/s | 1,600,000/s |
| --- | --- | --- | --- |
| The generator's client loops wait for a core | 52 | 1,784 | 3,293 |
| Container loops wait for a core | 24 | 297 | 403 |
| Container loops have many short steps | 17 | 161 | 367 |
| Container loops are paused by the collector | 35 | 75 | 28 |
| Journal loops wait for a core | 30 | 45 | 71 |
| Busy cores of 32 | 18 | 24 | 24 |
| Append p99, ms | 30, in 5 s | 117 | 1,090 |

So from 1,200,000 events/s the machine is short of CPU, at 15 to 20 µs an event, and the writers' process suffers first. Short slices for its loops did not help there,
nor did avoiding the core that takes the disk's interrupts. About seven cores stay idle, because this kernel packs threads on few cores.

A suspected cause: each node had its own session, and the kernel's autogroups divide the CPU equally among sessions. All of the generator's threads then weigh as much as one node,
and a low priority of tiering does not yield to them. A temporary cluster was therefore kept in its parent's session for a time, as the Kafka brokers of the benchmarks do. That gain is not measured by itself. One later run at 1,200,000 events/s,
with this and other changes and without the prototype's log, had a p50 of 9.5 ms and a p99 of 26.

| Other measurement | Result |
| --- | --- |
| Journal loops and disk threads | 1.3 µs an event at 1,200,000 events/s, and 0.9 at 1,600,000, against a budget of 0.7. Their CPU follows the number of syncs, not of events |
| TLS and tokens | 25.5 cores in all against 20.3 at 900,000 events/s, with a p99 of 46 against 18 ms. Most of the difference is on the container loops. The highest rates were not compared |
| No side thread, in phases at 900,000 events/s | The same server CPU, and a p50 of 9.4 against 9.9 ms. The run with random values, for which it was built, saturated the disk and decided nothing, so it stays |
| No allowed poll delays, in the same run | The generator took 0.9 cores more, for the same p50, so writers, readers and the Kafka listener keep them. The journal has none |
| Polls 100 and 200 µs apart instead of 200 and 500 | p50 0.4 ms lower, for 0.3 server cores; not kept |

## The compiler

The guess was that something is recompiled again and again. In one node's compilation log, on a contended machine, 83% of the optimized code after the warm-up was a
method's first: 1,815 methods, most of which run once for each entry, window or report, and so reach the threshold late. There were about 250 deoptimizations
in 70 s, and no site had more than eight. It is a fixed amount of work, which takes 0.4 to 0.5 cores from the 20th to the 70th second, and appends now preempt it.

## Cold start

A ramp from one segment to 600,000 events/s in 10 s. The nodes served before their warm-up had ended, so the benchmark's first 5 s ran beside their private clusters.

| Variant | p99 of the first five seconds, ms |
| --- | --- |
| At first | 483, 451, 819, 426, 136 |
| After the changes to the writer, the codec and scaling, with a load that starts after the warm-up; contended host | 205, 184, 416, 163, 169 |
| And the warm-up includes a load that grows (`IngestWarmUp`) | 59, 95, 38, 28, 32 |

The second row had CPU steal, so the gain of the last change alone is not known. The cluster's status lists the nodes that are warming up, and the benchmarks wait for them.
The longest remaining steps, of 20 to 60 ms, are in the generator's process, which starts cold.

JDK 25's ahead-of-time cache was not built. It would shorten the warm-up, but holds no compiled code, and needs a training run for each build and JDK.

## Messages between nodes

One connection for each pair of nodes was not built. A replica has sessions from the loaded containers of three nodes, whatever the size of the cluster, and sends each one status
for each sync. Sharing a socket among a node's containers saves packets only where several are loaded, and then needs a handover between threads, which cost more than the
saved sends when it was [built for writers](transport.md#one-socket-for-each-node-against-one-for-each-container). [Spacing the syncs](commit-latency.md) limits the statuses instead.

## Own sessions again

Temporary clusters start with `setsid` again. In one session, a node's background threads yielded to every other process, and on a saturated machine two multi-process tests
then waited over 20 s for a new cluster's first request to its bucket. That cause is inferred, and the gain of sharing the session had not been measured by itself.
