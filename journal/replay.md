# Replay

## Problem

A replay of one region should deliver 1 GB/s to one process, fetch at most 1.2 times the region's stored bytes, and leave appends alone.
It must also be paced, resumable and available to groups.

## Decisions

| Decision | Reason | Alternative |
| --- | --- | --- |
| A page index at the end of a slice, with running checksums | A region's first and last segments, and all segments before the stream has split, hold other keys too. The checksum of any run of pages follows from two running ones, so the writer makes no further pass and the history service verifies a part like a slice | Key bounds in the chunk index: they nearly equal the segment's range, so they exclude nothing. Parquet's own page index needs the footer, which in a shared chunk is larger than the slice |
| Slices below 128 KiB are fetched whole | The index costs two more requests and a second round trip | |
| Read-ahead stays compressed | Reserving the decoded size at the request left 6 slices of 16 MiB in flight, though they were 1.6 MB each | A larger default buffer |
| A slice states its uncompressed size, and is cut at 131,072 events | A slice of tiny events decoded to about 230 MB, and the reader had to guess sizes | Decoding lazily on the polling thread, which serializes that work |
| Values are copied out of each page while it is in the CPU cache | Keeping whole decompressed pages allocated every byte twice | |
| Pacing holds events inside the reader's buffer, in a queue for each segment | One implementation serves readers and groups, and the cut stays exact | The earlier heap of events in the command line: a second buffer of 128 MiB, and no groups |
| A cut carries the reader's start time | A segment from which nothing was polled is still at offset 0, so resuming would return events from before the time | Resolving the time to offsets first, which fetches a slice of every segment |
| A group applies its end time to polled events | A cursor passes the time by up to a slice, and committing that position would skip events | |

## Measurements

All on a machine with a load average of 40 to 50 on 32 cores, where append p99 was already 27 to 40 ms before any replay. They are one run each, at 100,000
events/s, with the reader still in the generator's process and before the changes to read-ahead and to the copying of values.

| Payload | Region | Replay | Fetched / stored | Seek, mean and maximum | Append p99 |
| --- | --- | --- | --- | --- | --- |
| Telemetry | 385 MB | 334 MB/s | 1.04 | 438 and 1,506 ms | 154 ms, with a generator lag of 133 ms |
| Random | 196 MB | 235 MB/s | 1.06 | 434 and 1,635 ms | 98 ms |

The generator's lag suggested that the reader's buffers lengthen its garbage collections, so the reader now has a process of its own. Passes of
0.8 and 1.2 s also include a fixed cost: opening, and one round of fetches for each generation of the lineage, since a successor is read only after its
parents.

With that process and compressed read-ahead, at 150,000 events/s and a load average above 70: regions of 874 MB at 706 MB/s (passes of 508 to 902),
1.03 fetched per stored byte, and seeks of 1,304 ms in the new process and then 212 to 382 ms. Append p99 was 408 ms, of which the generator's own lag was 379 ms,
against 20 to 57 ms before the replay. The cores were saturated, so this run does not show whether a replay delays appends on an idle machine.

`read` printed 2.3 GB of telemetry in 8.9 to 11.0 s, JVM start included. Its profile showed garbage collection and first writes to new heap
pages ahead of zstd, so it now runs with the parallel collector, a bounded young generation and huge pages.

Later, on 16 shared cores, it printed 2.43 GB in 2.5 to 3.0 s to `/dev/null`, but took 9.0 s into `cat`. The pipe was the limit: `dd` into `cat`
moved 422 and 543 MB/s through the default 64 KiB, and 985 and 1,100 MB/s through 1 MiB. So `read` enlarges its pipe.

## Why a short history misses 1 GB/s

`bench replay --rate 200000 --warmup 30s` reads about 590 MB in a pass, at 0.96 GB/s against 1.01 on `a72a80b2`. A build that logged each slice's fetch, decoding and release gave these means:

| Intel cores | Passes | Pass, ms | Of which no slice is being decoded or consumed, ms | GB/s |
| --- | --- | --- | --- | --- |
| 11 | 37 | 637 | 240 | 0.91 |
| 22 | 7 | 494 | 212 | 0.89 to 1.37 |

**The reader waited for three or four generations of segments in turn**, since a successor starts only when its parents are delivered. Each takes 80 to 95 ms: a GET of the page index, a GET of the pages, and the decoding.
The first two hold about 4% of the bytes. The last starts some 180 requests at once in nodes whose SDK is [still cold](transcoding.md#a-second-profile), and a slice then takes 100 to 130 ms. After that the reader delivers 1.5 to 2.5 GB/s.

The default segment target has grown from 4 to 16 MB/s since that release, so the stream has 25 segments instead of 97. A region then covers few of them whole, and about 70% of its slices need the page index.
That this is the whole 6% is a guess: the old build was not traced.

| Option, in alternating passes of one run | Result |
| --- | --- |
| Dividing the buffer between read-ahead and decoded events by the compression ratio | 0.92 against 0.91 GB/s, in 37 passes each; not kept |
| Whole slices, without page indexes | 0.96 to 1.27 against 0.89 to 1.37, in 6 and 7 passes; it fetches and decodes too much |
| Four times the buffer | 1.29 to 1.91, in 6 passes; it costs memory |
| Fetching a successor's first slices while its parents are read | Kept; see below |

## Prefetching successors

Once a reader has requested all listed slices of its started segments, it asks for their tails. If a segment is sealed where its slices end, the reader lists the successors' slices and fetches
them, and continues with the next generation. A started segment still subscribes, and takes each fetch whose slice its container lists again.

| Decision | Reason | Alternative |
| --- | --- | --- |
| A cache of fetches, beside the unchanged cursors | Order, cuts, expiry and errors keep their one implementation | Starting successors early and holding their events, which touches all four |
| A subscription on a separate connection without credit lists the slices | It receives no events, and every released server answers it | A new request, which is a wire change |
| At most a third of the slice budget, which the slices that may always be fetched and decoded disregard | The reader behaves like one with a smaller buffer, so no read waits for a prefetch to be released. A slice above the budget can exceed it by that third more | Evicting prefetched slices, which fetches them twice |
| Not in paced readers, group members or a node's shared read memory | A paced reader is ahead already, a member may not get the successor, and other readers would wait for shared memory | |

| Run | Without | With |
| --- | --- | --- |
| 150 ms GETs, 50,000 events/s, passes of about 60 MB and two or three generations, alternating in one process on 10 saturated cores; the regions differ | 842 to 1,555 ms, mean 1,218, in 7 passes | 491 to 820 ms, mean 681, in 6 passes |
| `bench replay --rate 200000 --warmup 30s --duration 12s` on 11 Intel cores of a busy machine | 0.91 GB/s, from the earlier trace | 0.93 GB/s in one run; passes of 0.67 to 1.70 |

In the first run, a pass waited for the object store once instead of once in each generation, and all 71 prefetched slices were used. In the second, 1.08 bytes were fetched per stored byte.

**The second run shows no gain.** It was neither traced nor alternated. Its passes became faster with time and the nodes and the generator used 7 of the 11 cores, so compilation
and CPU may be the limit there; that is a guess. Two attempts to alternate at that rate completed one pass each, on saturated cores, and show nothing.
[On a quiet 32-core machine](speed-comparison.md#replay-and-failover-against-a72a80b2), two later runs read 1.30 and 1.24 GB/s, against 1.05 on `a72a80b2`.

## The generator during a replay

On the idle machine, append p99 was 33 ms, of which 29 ms were the generator's lag. It had one thread for up to 400,000 events/s, which suits the random payload.
On the busy machine, the generating threads used 0.76 cores for 100,000 telemetry events/s, so one thread had no spare capacity at 200,000.
Telemetry now gets a thread for each 50,000 events/s. The process's collections, 6 to 29 ms every 1.2 s at 200,000 events/s, remain.

`acknowledged_events_per_s` was 6% low, because it divided by the time at which the last pass and the zstd baseline had ended. It now uses the last acknowledgement.
