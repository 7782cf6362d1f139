# Roofline of one event

The target is 160,000 events/s per server core, which is 6.25 µs or 16,000 cycles at 2.6 GHz. The virtual machine has no cycle counters, so
cycles are derived from CPU time. Everything here ran on 16 of its 32 cores while the others ran builds, and is slower than on an idle machine.
[ingest-cpu.md](ingest-cpu.md) has the end-to-end figures.

## Hardware

| Operation, one thread, one run | CPU time |
| --- | --- |
| Copy 1 KiB in the cache; between cold buffers | 12 ns; 120 ns |
| CRC32C of 1 KiB | 20 ns |
| First write to 1 KiB of new memory | 712 ns |
| A dependent load from 512 MiB, with its TLB miss | 494 ns |
| Overwrite 1 KiB on tmpfs | 206 ns |
| Loopback TCP in 256 KiB calls: send 1 KiB; receive it | 196 ns; 131 ns |
| Loopback TCP, one small message to a sleeping thread: send; receive | 24 µs; 23 µs |

## Passes over a 1 KB event in the nodes

With three journal copies and one tail reader.

| Pass | Count | ns |
| --- | --- | --- |
| Receive: the owner and two replicas | 3 | 393 |
| Send: two replicas, the reader and the upload | 4 | 784 |
| Copy in the cache: out of the read buffer, and into a push for a reader of some segments | 2 | 24 |
| Cold copy: into the log entry, three disk batches and the chunk | 5 | 600 |
| Checksum: the entry, three replicas, the page, the slice and the upload | 7 | 140 |
| Write to tmpfs; direct I/O has no such copy | 3 | 618 |
| Total | 24 | 2,559, or 6,700 cycles |

Bytes alone therefore allow 390,000 events/s per core.

| Other resource | For each event | Limit | Allows |
| --- | --- | --- | --- |
| Disk | 3.3 KB, calculated | 1.8 GB/s | 550,000/s on one disk |
| Bytes that nodes send | 4.3 KB of a measured 5.4 KB | 94 MB/s a machine | 22,000/s for each machine |
| System calls at 400,000/s | 0.64, of which 0.18 send, 0.22 receive and 0.008 write to disk | | |
| System calls for 100-byte events at 1,000,000/s | 0.31 | | |

[Compression](compression.md) lowers the first two for telemetry.

## Where the time goes

async-profiler on one node at `3260018`, with tmpfs.

| Part | 1 KB at 400,000/s | 100 bytes at 1,500,000/s |
| --- | --- | --- |
| CPU time per event | 20.1 µs | 5.2 µs |
| Containers: socket calls and polling | 37% | 30% |
| Containers: everything else | 21% | 28% |
| Journal replicas | 25%, a third of it moving bytes | 18% |
| Encoding chunks | 7% | 18% |
| Uploads, the controller and the JIT compiler | 11% | 7% |

The guess that copies dominate was wrong: by the table above they are an eighth of the time. One small message costs as much as sending
120 KB, so the number of requests, results and wake-ups decides the rate. No function of the store has more than 2% at 1 KB. The emulator
takes 1.0 µs per event, against 0.64 µs for receiving, checking and writing new tmpfs pages, so it was left alone.

## Changes

Times are per event. Profiles are of 100-byte events at 1,000,000/s, and vary by about 30% between runs.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Load 64 events of a slice together before encoding them; encoder alone, 100 bytes, four alternating runs | 570 to 668 ns | 465 to 555 ns | Yes; not visible in a node's profile |
| The same, 1 KB | 1,164 to 1,319 ns | 1,100 to 1,229 ns | |
| `KeyPrefix` in the test of a writer's key range; that test in the profile | 214 ns, one run | 53 to 77 ns, seven runs | Yes |
| Load a request's writer states together, `0da1238`; the append service in the profile | 580, 442, 435 ns | 512, 287, 637 ns | No |
| No recycling of Netty's buffer objects; allocation in the profile | 273 to 287 ns | 245 ns, one run | No |
| Huge pages and compact object headers; the whole node | 8.44 µs | 8.41 µs, one run | No |
| [Lag the third replica](lagging-replica.md) | | | No |

Not tried: gathered disk writes without the batch copy (2% of the CPU), which need each entry received at an aligned address, and a
last-in-first-out cache of small buffers in place of Netty's (2%).

## System calls alone

`KernelFloorBenchmark` makes only the socket and tmpfs calls of 1,100-byte events. One run each on 32 cores:

| Events/s | Connections | Events per request | Server cores | Events/s per server core | Other cores |
| --- | --- | --- | --- | --- | --- |
| 800,000 | 768 | 6 | 5.2 | 155,000 | 3.9 |
| 2,000,000 | 768 | 13 | 10.8 | 185,000 | 6.7 |
| 500,000 | 9,000 | 1 | 9.0 | 55,000 | 8.1 |

With this shape of requests, the kernel alone takes about the whole budget of 160,000 events/s per core.
