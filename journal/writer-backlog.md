# Why writers fell behind beside idle cores

## Problem

At 2,000,000 telemetry events/s offered, 1.3 to 1.6 million passed. Six cores were idle, and events waited seconds in their writers.
Unless stated otherwise, each figure is one run of `bench ingest` on a quiet 32-core machine, for about 10 s after 16. Its host took up to 3.5 cores as steal, so CPU figures are more reliable than latencies.

## What limited

| Limit | Evidence, at `38d5f4c5` |
| --- | --- |
| **The client's loops** | Each ran 38 to 45% of the time and waited for a core 51 to 59%, so none ever slept. The kernel packs threads on few cores, and a sum of running time hid that |
| **A backlog cost more for each event** | 2.5 µs against 1.8 at 1,600,000/s. Routing, selection and acknowledgement each followed a linked list, at one cache miss after another. The collector took another 1.3 cores |
| **The window's limit of 4 MiB** | The hottest key needs about 60 MB/s on one connection, which 4 MiB allow only up to a round trip of about 65 ms. Slow loops took longer, although containers made requests wait 4 to 9 ms. That is inferred: no counter named the connection |
| Tiering | After 20 to 25 s, nodes paced and refused appends |

A full buffer then blocked its generator thread, and with it four other writers.

**Wrong guesses.** The loops were evenly loaded, so the hot key's loop was not the cause. The limit on requests in flight held back few rounds once the code was warm.

## Changes

| Change | Gain by itself |
| --- | --- |
| The appending thread routes, while the key is in its cache, and hands over an array. Queues, events and records are prefetched in short loops | In a backlog, 2.5 to 1.9 µs in the loops, and 1.25 to 1.44 million events/s passed. Without one, 1.8 to 1.75 µs, which is within the noise |
| Sent events are in a ring instead of an array for each request, and a slab holds its events' callback. Storing it in the event made the collector's barrier read a line that the loop had written | Measured with the generator's buffered samples and 1,800,000 instead of 1,600,000 events/s: 1.75 to 1.49 µs. The 0.1 µs of that store left the profile, but 0.07 appeared in the next one |
| A window of up to 16 MiB, in requests of up to 1 MiB | At 1,800,000/s, the p99 of `client_queue` was 336 ms in one run before, and 35 to 131 in four after, which varied other settings too. The first was also its machine's first run, which is always slower |
| The thresholds that end a round early count packed bytes | Not measured by itself |
| One client's loops share equal dictionaries, so an appending thread compares none | 0.06 µs in the profile before; not profiled again |

From a cold start, the worst second of a 10 s ramp to 600,000/s had a p99 of 57 ms. A ramp to 1,800,000/s or more still has 130 to 170 ms in its first second.
2,000,000/s passed in full with a p99 of 22 to 41 ms for five seconds of one run. A backlog then grew again, in a period with 3.5 cores of steal.

## The roofline of a loop

| At 1,800,000/s and about 40,000 requests/s | µs an event |
| --- | --- |
| `writev`, `send` and `recv` | 0.37 |
| Sleeping and waking, 10,000 times a second | 0.14 |
| Netty's buffers and pipeline | 0.12 |
| Queues, batches and results | 0.34 |
| The generator's callback and clock | 0.09 |
| Methods below 0.01 µs | 0.24 |
| Sampled total; the scheduler counted 1.49 | 1.30 |

**The aim of 1.0 µs is missed.** Half follows requests: at 600,000/s, 73,000 requests a second took 2.5 cores, which is 34 µs each. Only a longer round lowers that, and it is paid in latency.
An event allocates nothing, but a request and its result still allocate a few small objects.

| Option | Outcome |
| --- | --- |
| Five loops and nine generator threads instead of eight and twelve | 2.4 cores against 2.2 to 2.7; no gain |
| Polls a fifth of a round apart instead of a twelfth, and half the generator's wake-ups | 2.6 cores; no gain |
| G1 with huge pages for the generator, since ZGC gets none on this kernel | In a backlog, the collector's 1.3 cores vanished. At 1,800,000/s the process took 9.9 cores, as with ZGC |
| Encoding straight into a container's request | Not built. Each event would be a batch, which costs the container and the wire more than it saves here |
| Events as numbers in the slab, without objects | Not built. A count of cache lines promised about 0.1 µs |
| One connection for all writers of a client | It is the default. The benchmark's writers stand for separate gateways, and do not use it |

## Scheduling

At 1,800,000/s the generator's threads waited for 4 to 7 cores, and tiering for 0.1. One run changed the settings of its own threads every 4 s, in two cycles. Each cell has the p99 of three seconds, in ms.

| Setting | First cycle | Second cycle |
| --- | --- | --- |
| Default | 28, 55, 60 | 19, 22, 17 |
| The generator on 14 cores, and the nodes on the other 18 | 19, 20, 20 | 19, 18, 21 |
| The nodes' sessions at nice +7, and their background threads at +19 | 44, 60, 50 | 26, 18, 24 |
| Those sessions at +7, and background threads confined to 8 cores | 39, 27, 28 | 51, 31, 28 |
| Those sessions at +7, and a core for each generator thread and loop | 57, 64, 39 | 35, 38, 73 |
| Background threads confined, and a core for each of those threads | 55, 32, 44 | 161, 58, 58 |

Dividing the cores was steadiest, but six seconds decide nothing, and the benchmark does not do it.

## `direct-writers`

400,000/s from 18,000 connections had a median of 9 ms and a p99 of 72, on 11.3 server and 11.7 generator cores. The loops took 20 µs an event, of which 10.6 were in the kernel. No method of the rest took over 1.2 µs;
each event probably misses the cache on all the state of its connection. At that cost 500,000/s need 29 of the 32 cores, so **that target is missed**, and no second design was built. 40,000 connections need three shards
under a limit of 20,000 descriptors, and were not run.
