# TLS at the full rate

## Problem and limit

With TLS, 1,800,000 telemetry events/s took 2 to 2.4 µs more CPU each than plaintext, and had a worst window of 28 ms on a Xeon machine and 57 to 68 on an EPYC one
([where the time goes](where-time-goes.md)). **The target of 20 ms is still missed.**

The first guess, a slow cipher, was wrong. Nodes and clients use BoringSSL, whose AES-GCM runs with VAES and AVX-512. One sending and one receiving loop, in µs of
their CPU for each message and its small reply; single runs on shared Xeon cores:

| Messages | Sender: plaintext, TLS | Receiver: plaintext, TLS |
| --- | --- | --- |
| 200 KB on one connection | 140, 188 | 106, 162 |
| 8 KB on 64 connections | 13.8, 16.4 | 11.7, 15.0 |

That is 0.5 core-seconds for a GB at both ends, half of it BoringSSL's copies and Netty's, or one core for the 1.9 GB/s of 2,000,000 events/s. The rest is indirect.
TLS fills a container's loop, the controller loads more containers, and each writer sends a request to each of them in every interval.

A profile of three nodes at 450,000 events/s on 11 cores, with the side thread and before `TlsInput`:

| Share of the loop's CPU | Containers | Journal | Writers | Tail reader |
| --- | --- | --- | --- | --- |
| BoringSSL | 11.5% | 13.1% | 11.1% | 18.6% |
| Netty's TLS input: three allocations and a copy for each message | 5.5% | 8.3% | 4.0% | 13.1% |
| Netty's TLS output, and the Java side of the engine | 6.7% | 3.5% | 9.0% | 1.0% |
| Tokens, rights and the guard | 2.3% | 0.2% | | |

## Changes

**The side thread encrypts large writes** (`BulkEncryption`), with the engine of the socket's TLS handler. On the loop, that handler also splits a write at every 64 KiB.
Records must reach the socket in the order of their encryption. With the JDK's engine, a peer's key update broke that order in a test, so only BoringSSL takes this path.

**BoringSSL decrypts straight into the frame buffers** (`TlsInput`). The handler keeps the handshake, the alerts and small writes, and all input with the JDK's engine.

Each by itself, at 450,000 events/s on 11 Xeon cores beside other loads; one run of each variant, whose latencies say nothing:

| Change | Before | After |
| --- | --- | --- |
| The side thread: cores of the container loops, and of their side threads | 2.25 | 2.11 and 0.19 |
| `TlsInput`: cores of the container loops; journal loops; writers' loops | 2.16; 0.85; 1.44 | 2.09; 0.82; 1.39. Within the noise: a later 8 s of the same runs had 2.00; 0.74; 1.31 before and 2.03; 0.74; 1.43 after |
| `TlsInput`: the receiver's µs for a message of 200 KB, in two pairs on busy cores | 207, 198 | 154, 166. The unchanged sender's figure fell by as much, so this decides nothing |
| `TlsInput`: Netty's input handling and frame copies in the profiles of containers; journal; writers; reader | 5.4%; 7.8%; 3.9%; 12% | 0.3%; 0.9%; 0.3%; 2.6%, without the new class's own time |

Both together, at 1,800,000 events/s for 20 s on the EPYC machine, in this order. **Five of the six runs lost cores to steal**, and say nothing about latency.

| Code | Steal, cores | Worst window's p99, ms | Busy container loops; their cores with side threads | Server cores | Generator cores |
| --- | --- | --- | --- | --- | --- |
| Old | 2.8 | 3,293, below the rate | 6; 3.8 | 12.2 | 9.5 |
| New | 2.5 | 305 | 6; 4.1 | 12.8 | 10.2 |
| Old | 1.5 | 305 | 8; 5.1 | 13.7 | 10.1 |
| **New** | 0 | 41 | 5; 4.9 | 13.0 | 10.3 |
| Old | 1.2 | 6,390, below the rate | 9; 5.3 | 12.3 | 9.8 |
| New | 4.0 | 508 | 5; 3.8 | 12.5 | 10.0 |

Without steal, on two other machines of that kind, the old code had eight containers at 6.2 cores, 14.4 server cores and 68 ms, and the side thread alone six at 5.3, 13.9 and 108 ms.

## Not kept

| Attempt | Result |
| --- | --- |
| A loop above 55% of a core also hands its small writes to the side thread | At 1,800,000/s, five containers instead of six, but 5.6 cores with their side threads instead of 5.3, and a worst window of 119 ms against 108. At 2,000,000/s, 5.6 against 5.3 cores, and 178 ms against 426. One pair each, on a saturated EPYC machine; another run at 1,800,000/s lost a core to steal and had 496 ms. At 450,000/s, 2.45 cores against 2.31 |
| The ingest warm-up of a secured node uses TLS and a token, of a temporary CA | No visible gain in one run at 450,000/s: the first five seconds had a p99 of 31, 232, 28, 32 and 25 ms, against 26, 240, 37, 24 and 20. A failover was not timed |
| Certificate checks on another thread | Not built. A handshake takes 0.5 to 1.5 ms of a client's loop, and 5 ms while the JVM is cold. The check was an eighth of that, and Netty cannot delegate the larger part, the X25519 and ML-KEM key exchange |

## What stands in the way

- **The EPYC machine is short of CPU.** In the run without steal, 23.5 cores were busy and 11 threads waited for one. The generator took 10.3 cores and tiering 4.8, and TLS changes
  neither its event generation nor tiering. Without TLS, such a machine has 25 to 30 ms at 2,000,000 events/s. The Xeon machine was not measured again at this rate.
- **Each request costs four engine calls**, about 3 µs at each end for 8 KB and its result.
- **A change of the loaded containers discards compiled code in the writers' process.** When one was emptied, about 15 methods of Netty's write path were deoptimized within 10 ms, and that second had a p99 of 126 ms.
  The empty write that ends a connection is the likely trigger.
