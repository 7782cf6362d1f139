# As few containers as the load needs

## Problem

Every writer sends each loaded container its own requests, and every loaded container cuts its own entries. A store spread any load over its
four containers, so that 50,000 events/s took 5.5 cores.

## Decision

Stores stay evenly loaded. Within one, `ContainerPacker` activates a container for each 300 MB/s of load or 500 segments, or when the active loops
exceed 85% of a core for three rounds. It empties one after 30 s of spare capacity. Memory and journal space follow the load (`LoadShares`), and
compressible windows grow with it, so that a slice holds as many events of each key as before.

## Measurements

`bench ingest`, random values, 600,000 events/s, journals on one disk, 15 s after a warm-up of 30 s; one run each, on a quiet host.

| Containers a node | Each loop | All container loops | Server cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 2 | 57 to 63% | 3.7 cores | 8.1 | 11.7 | 22.5 |
| 1 | 89 to 92% | 2.7 cores | 6.6 | 17.7 | 45.8 |

So a loaded container costs about a third of a core, whatever its rate, and each event 3 µs more. The CPU that fewer containers save is paid for in
latency, and two could not be one until a side thread took half of the work.

## Wrong guesses

- The first limits were 260 MB/s and 80%, and every split restarted the balancer's observation. During a ramp, load then stayed on one
  saturated container for 10 s. Balancing within a store now has its own, shorter observation.
- A report overwrote the load that had been assigned to its container earlier in the same round. With four loaded containers those errors
  cancelled; with one, the stores ended 1.63 to 1 apart.
- The batch delay follows a container's event rate, so packing raised it from 4.8 to 8 ms at 600,000 events/s, and p99 above 20 ms. The last 40%
  of the delay now starts at 70,000 events/s and ends at 200,000.
- Object store threads took 0.85 cores and seemed to be the price of tiering. They were the benchmark's own deletions every 2 s: without a
  retention they take 0.1 to 0.4.
- A returning node got the containers with the highest ids, which were now empty, so it owned no segments until the load called for moves.
  It now gets those that best even out the segments.

## A side thread for each loop

A request costs the nodes about 20 µs and the client more, and 64 writers send each container 10,000 a second. One container for each node therefore saves more
than any change to the work on an event. Half of its loop's time was work that needs no state: the kernel's copies to replicas and readers, and zstd.

A loop above 35% of a core now hands both to one other thread (`EventLoop.findSideThread`). The simulator offers its workers at random, so a seed has both ways.

- **Writes of 64 KiB or more** go through a duplicate of the socket's descriptor, because Netty may close the original at any time. Later output waits, and
  the loop writes whatever the socket did not take. Moving the channel to another loop would also cover TLS, but was rejected by arithmetic: three more
  wake-ups for each entry, at every rate.
- **Requests with packed values** are copied into groups of up to 256 KiB of plain bytes, unpacked, and appended in arrival order. Handles and dictionaries are resolved
  on arrival. Validation still precedes deduplication and logging.

Single runs of 20 s on 22 or 28 cores of a machine whose other cores ran builds. The same configuration took 5.8 and 7.4 cores five minutes apart there, so only
the first pair decides anything; [ingest-cpu.md](ingest-cpu.md) has the alternating runs of the result.

| Load | Containers a node | Container and side threads | Server cores | Client cores |
| --- | --- | --- | --- | --- |
| Random, 600,000/s | 2, no side thread | 3.6 | 7.6 | 5.1 |
| | 1, requests 8 ms apart | 2.2 | 5.1 | 3.2 |
| | 1, requests 4.8 ms apart and polls 0.3 ms | 3.0 | 6.5 | 4.5 |
| Telemetry, 600,000/s | 2, no side thread | 4.3 | 7.7 | 9.4 |
| | 1 | 3.7 | 7.2 | 8.9 |

With requests 8 ms apart the p99 was 18 to 40 ms, so the level reaches 100% only at 400,000 events/s, and 200,000 get 5.9 ms. Unpacking elsewhere adds about 1.5 ms to the container
stage, since the loop sees the result at its next poll.

**A loop's CPU is a poor sign of saturation.** One container used 60% at 183,000 telemetry events/s, and each of three used 67% at 89,000: shorter polls and smaller requests fill the
spare time. With a limit of 75%, a third container was activated at 800,000 events/s and stayed. That probably also explains why runs at 600,000 took either 7.5 or 9.7 cores. The limit is 85%.
A container that was added for CPU is still emptied only when the loops' sum fits in fewer, which overestimates what they need.

**The price** is less headroom for a burst. When `--payload alternating` changes its shape, values arrive unpacked until a new dictionary is offered, and the one container compresses whole
entries. At 400,000 events/s, the 5 s around a change had a p99 of 76 and 92 ms, against 12 to 14 between them.
