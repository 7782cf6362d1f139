# Transport

## Problem

Every event crosses four sockets on the servers (the append, two replicas, a tail reader). At 2 GB/s and a target of
160,000 events/s per core, the transport must cost little more than the kernel's own copies, and 40,000 idle connections
may hold at most 32 KiB each. The state machines also rely on an exact order of input, tasks, timers and flushes.

All figures are from `TransportBenchmark` in the tests of `modules/protocol`, run with the flags in
`bin/node.jvm-options`: a 32-core Firecracker VM (Linux 6.18, JDK 25, Netty 4.2.21) that other jobs were using, loopback,
no TLS. Each is the range of three runs of 2 s, with the variants alternating. CPU is the whole process, so both ends.

## Decisions

**One loop iteration is input, queued tasks, timers, flush.** Netty's loop runs a task that another task submits before
it polls the sockets again. A state machine that defers its batch with `execute` would cut it too early, and a chain of
tasks would starve input. `LoopExecutor` has its own queue and runs only the tasks that were queued when the poll ended.

**The socket moves to its service's loop.** The accepting loop reads the 12-byte preamble, then deregisters the channel.
A connection therefore never crosses threads again. One handler stays in the pipeline and only its receiver changes,
because Netty caches both the receive allocator's handle and a handler's executor.

**Sending.** Payloads of 4 KiB or more join a gathering write untouched. Smaller ones are copied into one buffer per
connection and iteration. The threshold is an estimate of where a copy costs as much as an entry in Netty's write queue;
other values were not measured.

**Receiving.** Small frames are read up to 128 KiB at a time into a buffer that the loop shares, and decoded there. While a retained payload pins that
buffer, the loop reads into a second one and copies each frame to a buffer of exactly its length. After a large frame the next read is only
1 KiB, and the socket writes the rest of that frame straight into its own buffer. Netty's cumulating decoder was not
used: it copies a large frame each time the cumulation grows, and its slices pin the whole cumulation. A loop allocates
at most 64 MiB on the strength of declared lengths; beyond that, a frame's buffer doubles as its bytes arrive.
Bytes that have really arrived are limited only per connection (48 MiB), not in total.

**Closing.** A closed connection writes what it has queued, sends FIN and discards input for up to 2 s. Closing with
unread input would send RST, and the peer could lose the `Failure` that explains the close.

**In-process connections** pass the message objects of one iteration as one task. To make `getQueuedBytes` mean the same
as on a socket, the sender runs the codec over the message's fields into a scratch buffer and keeps only the length. The
payload is not read, and nothing is decoded.

**Timers** are entries of Netty's indexed heap: 0.13-0.16 µs to schedule and cancel one with 40,000 pending. That needs
no timer wheel.

## One socket for each node, against one for each container

`ec5a568` has both, and `f804cfd` removes the first. A writer had one socket to each node, with a channel for each container. Socket
loops decoded frames and handed them to the container loops in one task per iteration. They held results for up to 2 ms, so that one
write answered one write. A paused channel told the client to hold only that channel. The prototype did not authenticate the socket or
bound a paused channel's input. The figures are phases of one run each (`batching.md`), on tmpfs.

| Load | Containers a node | Server cores: per container | Per node | Client cores: per container | Per node |
| --- | --- | --- | --- | --- | --- |
| 1,000,000 events/s | 4 | 15.0, 14.5, 14.5, 14.8 | 15.0, 15.0, 14.9 | 9.9, 9.7, 9.9, 10.0 | 9.2, 9.3, 8.7 |
| The same, sockets on the container loops | 4 | | 15.1, 15.0 | | 9.5, 9.3 |
| 600,000, contended host | 4 | 11.4, 10.7 | 10.1 | 8.6, 7.9 | 6.7 |
| 600,000 | 2 | 7.5, 6.9 | 7.7 | 5.8, 5.5 | 5.7 |
| `direct-writers`, 200,000 | 4 | 6.5 | 7.6, 7.6 | 4.5 | 4.8, 4.7 |

A quarter of the socket calls was expected to save about three cores. At 1,000,000 events/s the container loops shed 1.7 cores and the
socket loops took 2.2, probably because every request and result then misses the cache of a second core. The p50 rose from 22-41 to
30-45 ms. The design wins only at middle rates with many containers, so connections stay bound to containers.

## Fewer containers

| Events/s | Two a node | Three | Four |
| --- | --- | --- | --- |
| 850,000 | 10.2-10.7 cores; busiest loop 85-94% | 11.7-12.5; 72-80% | |
| 1,000,000 | Saturated at 1,130,000 | 13.1-13.6, with huge pages | 14.5-15.0 |

Each container less saves 10 to 13% of the CPU when three nodes share 32 cores, with no better p99. But the container loops are
what saturates first, with small events and direct writers most of all, and a node that has 32 cores to itself would stop near 350,000
events/s with two. The default stays at four. `store.loop-count=2` suits nodes that share a machine.

## epoll against io_uring

The kernel allowed io_uring, and `ec5a568` has it behind a system property, for nodes and clients. Reads complete asynchronously, so it
used a ring of 256 provided buffers of 64 KiB for each loop instead of the shared read buffer. At 600,000 events/s with four containers
a node, three phases took 10.8, 10.5 and 9.3 server cores, and 8.5, 8.3 and 7.2 in the client. The same phases with epoll took 11.7,
11.9 and 11.4, and 8.1, 8.2 and 8.6, but on a contended host, so that pair decides nothing.

Three alternating runs at 250,000 events/s on 16 cores of a busy machine, 7 s each:

| | Server cores | p50 ms | p99 ms |
| --- | --- | --- | --- |
| **epoll** | 7.7, 7.6, 7.6 | 8.7, 10.9, 8.8 | 26.6, 36.6, 25.9 |
| io_uring | 7.3, 6.9, 7.3 | 11.4, 11.6, 13.1 | 34.3, 39.4, 33.0 |

io_uring saved 4 to 9% of the CPU and was slower in every pair, as a longer poll interval is with epoll. It would also add a native
library that container runtimes often block. epoll stays.

Writing a small frame straight to the descriptor, without Netty's pipeline and write queue, changed the container loops' CPU by +1%, 0%
and -1% in three pairs of phases (450,000 events/s, 16 cores). A send's cost is the TCP stack and its cache misses, not the way into it.

## Throughput

One connection. The receiver answers every message with a small one, which is included in the cost.

| Transport | Payload | In flight | Rate | CPU |
| --- | --- | --- | --- | --- |
| epoll | 100 B | 1,024 | 1.00-1.26 M messages/s | 1.1-1.3 µs per message |
| epoll | 1 KiB | 512 | 0.55-0.80 M messages/s | 1.5-2.2 µs per message |
| epoll | 16 KiB | 128 | 1.3-2.1 GB/s | 0.76-1.18 core-s/GB |
| epoll | 256 KiB | 16 | 2.1-3.5 GB/s | 0.50-0.77 core-s/GB |
| NIO | 256 KiB | 16 | 2.2-3.3 GB/s | 0.52-0.82 core-s/GB |
| epoll | 8 MB | 4 | 1.3-2.6 GB/s | 0.60-1.16 core-s/GB |
| in process | 256 KiB | 16 | 98,000-140,000 messages/s | 5.1-5.9 µs per message |
| epoll | 100 B | 1 | 4,600-7,300 round trips/s | 118-173 µs per round trip |
| in process | 100 B | 1 | 8,100-9,700 round trips/s | 71-85 µs per round trip |

Plain loopback TCP costs 0.46-0.70 core-s/GB for both ends on this hardware, so 256 KiB frames are at the kernel's cost.

The last two rows were the surprise, and the loop was the first suspect. Two C threads that wake each other through
`eventfd` and `epoll_wait` take 51-77 core-µs per round trip on the same VM, so the cost is the machine's. **Waking a
sleeping thread costs as much CPU as moving about 50 KB through a socket.** Few, busy loops are cheaper than many idle
ones, which is why a node defaults to 4 container loops on 32 cores.

An idle connection that has carried a 40 KB message holds 4.6-4.7 KB of heap and direct memory for its two ends
together, without kernel socket memory. That was measured with 9,000 connections; the descriptor limit was 20,000.

## Allocator

One thread allocates a buffer of random size, fills it, and releases it three allocations later. Core-seconds per GB:

| Allocator | 64 KiB-1 MB | 1.1-9 MB | 16-64 MB |
| --- | --- | --- | --- |
| Netty adaptive | 0.016-0.018 | 0.32-0.44 | 0.77-0.90 |
| Netty pooled, 4 MiB chunks | 0.018-0.023 | 0.35-0.51 | 0.56-0.78 |
| Netty pooled, 128 MiB chunks | 0.015-0.025 | 0.08-0.14 | 0.60-0.65 |
| **Pooled, with `LargeBufferPool` above 1 MiB** | 0.017-0.028 | 0.08-0.13 | 0.15-0.22 |

Neither of Netty's allocators keeps large buffers, so each one is mapped anew and pays a page fault per 4 KiB: as much
CPU as sending it through a socket. Larger chunks were the obvious fix, and do not help at 16-64 MB, where the pooled
allocator frees a chunk as soon as it is empty. They would also let one small buffer pin 128 MiB in every arena.

`LargeBufferPool` now serves every buffer above 32 KiB (`ingest-cpu.md`). It keeps released blocks in four size classes per power of
two, up to 1 GiB or a sixth of the direct memory limit, and on a node only within the memory budget. It depends on `CleanableDirectBuffer`, which is internal to Netty; `BufferAllocatorTest` fails if an
upgrade stops calling it. A buffer that starts small and grows beyond 4 MiB stays in Netty's arena and is not reused, so
allocate large buffers at their size. Below 1 MiB the two Netty allocators cannot be told apart here; the pooled one was
kept because it can be subclassed.
