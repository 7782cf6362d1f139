# As few containers as the load needs

## Problem

Every writer sends each loaded container its own requests, and every loaded container cuts its own entries. A store spread any load over its
four containers, so that 50,000 events/s took 5.5 cores.

## The first decision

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
entries. At 400,000 events/s, the 5 s around a change had a p99 of 76 and 92 ms, against 12 to 14 between them. See [shape-changes.md](shape-changes.md).

## Packing the whole cluster, within a second

### Problem

Stores stayed evenly loaded, so 400,000 telemetry events/s took 12.8 server cores on 12 nodes, against about 6 on three. Capacity also came late. Polls were 750 ms apart, a report that took over 1.5 s was dropped,
a container was added after three polls at 85%, and splits restarted the balancer's observation.

### Decision

- The controller polls every 250 ms. `LoadTracker` keeps moving averages for each segment, and successors inherit them, so no plan waits for the reports to show the previous one.
- `ContainerDemand` counts the containers of the cluster from two measurements: the loops' CPU, and the time from arrival to commit. No limit is in bytes.
- A split stays in its container unless that is over its share. A move takes a run of neighbours, preferably one that extends a run of the target.
- Cold neighbours merge up to 0.6 of the target instead of 0.4. After a simulated rush from 136 to 1,536 segments, that alone left 417. Waiting an eighth of the delay for neighbours that cool later left 328,
  and merging each cold stretch from its start 133. `bench rush` was not repeated.

### Measurements

`bench ingest --payload telemetry` on a quiet 32-core machine, 12 s measured after a warm-up of 20 to 30 s. Every row is one run. Other changes to the append path landed between the steps, so only the rows of one step can be compared.

| Step | Nodes | Events/s | Loaded containers | Server cores | p99 ms | p99 in the first five seconds |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3 | 600,000 | | 6.5 | 17.0 | 369, 141, 148, 169, 76 |
| | 3 | 1,400,000 | | 13.0 | 3,244 | 606, 1,155, 1,073, 823, 91 |
| | 12 | 400,000 | | 12.8 | 26.2 | 1,171, 1,147, 709, 506, 643 |
| First version, on the same base | 3 | 600,000 | 3 | 7.3 | 17.2 | 356, 195, 120, 72, 44 |
| | 3 | 1,400,000 | 9 | 13.1 | 1,028 | 614, 1,303, 2,376, 2,081, 1,343 |
| | 12 | 400,000 | 12 | 13.7 | 86.5 | 1,827, 2,490, 3,965, 3,768, 3,523 |
| Shrinks after 1.5 s, to 70% | 3 | 400,000 | 3 | 6.3 | 13.2 | 332, 178, 46, 40, 46 |
| | 12 | 400,000 | 5 | 11.2 | 37.6 | 733, 281, 207, 338, 344 |
| Final | 3 | 400,000 | 3 | 5.95 | 11.0 | 88, 37, 22, 12, 16 |
| | 12 | 400,000 | 3 | 7.76 | 17.3 | 137, 29, 16, 20, 19 |
| | 3 | 1,200,000 | 5 | 11.3 | 27.0 | 93, 65, 38, 16, 21 |

The first version gained nothing by itself. Its ramps were limited by uncompiled code, and it never packed 12 nodes. The final ramps owe an unknown part to the node's warm-up and the cheaper append path.

Twelve nodes now take 1.30 times the CPU of three, but miss their p99. Five idle nodes use 0.14 cores each, and four that are only replicas 0.45. Without one second at 55 ms and one at 29, each measured second had a p99 of 9 to 13 ms; their cause is not known.

Two variants were measured against the final rules, and neither is the default:

| Variant | Events/s | Server cores | p50, p99 ms | Price |
| --- | --- | --- | --- | --- |
| At least one loaded store instead of three | 50,000 | 2.43 instead of 3.62 | 4.1, 7.6 instead of 3.2, 5.7 | Latency; a failure stalls every key, and its successor runs uncompiled code |
| A segment target of 16 MB/s instead of 4 | 1,200,000 | 10.2 instead of 11.3 | 7.7, 15.2 instead of 8.9, 27.0 | 143 segments instead of 570 for a reader group to divide |

### Wrong guesses

- **That CPU is proportional to load.** A loop used 49% of a core at 33,000 events/s and 55% at 133,000. Extrapolating CPU by the growth of the load activated seven containers where three sufficed, and a shrink to 70% stopped at five.
  The forecast now follows the CPU's own trend, and a shrink may reach 80% in the proportional case.
- **That load divided by CPU measures a container's capacity.** With a nearly constant CPU, that makes every imbalance stable. It now counts only for a loop that is busy and well above the others.
- **That another container on each store helps against late commits.** On 24 servers at 2,000,000 events/s, the delay was the network's. The rule doubled the containers at 35 to 46% CPU, a server sent 26,400 packets a second
  instead of 18,700, and the p99 rose from 63 to 120 ms. Late commits now add only stores without load.
- **That this fix sufficed.** The next run on 24 servers still reached 44 containers. A slow store without load raised the count by one, the choice by containers for each weight gave that one to a healthy store, and the
  step repeated. Stores are now ordered by their count of containers first. `HealthTest` reproduces it; the fleet has not run since. In that run, six servers carried 16 to 51 MB/s beside others at their limit of 117, some of them with little steal.
  How much of that was this defect, and how much their weights, is not known.
- **That any store without load is relief.** A starved replica made its owners late, and received their segments before its own weight had fallen. A store that has just become late is no longer activated.

## Twelve nodes on one machine

At 800,000 telemetry events/s, twelve nodes had a p99 of about a second, where three hold twice that rate.

**One cause was a runaway growth onto stores without compiled code.** A store's first load takes about 10 core-seconds of compilation, despite its warm-up, and its commits take 8 to 35 ms meanwhile. The controller's log of one run shows the steps:

1. One journal sync of 87 ms raised the average delay, so that the uncommitted bytes exceeded their limit for three rounds. Three containers became six. In another run, 946 MB/s at an ordinary 2.7 ms sufficed.
2. The upper median of six delays was that of a new store, so 1.25 s later there were twelve.
3. Nine nodes compiled at once, no core was idle, and the generator fell behind for 12 s. The count then shrank in three steps.

Uncommitted bytes now count only while commits take over 4 ms, the median is the lower one, and commits must be late for four rounds instead of three. `ColdStoreTest` covers each. They were not timed apart.

`cluster start --nodes 12` and `bench ingest --payload telemetry --rate 800000 --warmup 20s`, on 22 cores of a busy machine, with journals on one disk. Each row is one run.

| Build | Events/s | Most containers | Worst second's p99 in the warm-up, ms | Worst window's p99, ms |
| --- | --- | --- | --- | --- |
| Before | 600,000 | Not recorded | 80 | 12.2 |
| Before | 800,000 | 12 | 2,293 | 100 |
| With only [the limit on moves](bugs/balancer-never-settles.md) | 800,000 | 6 | 284 | 17.2 |
| With these rules too | 800,000 | 4 | 131 | 11.6 |
| The same, with later changes | 800,000 | 3 | 95 | 88, from one second at 145 |

**On a separate 32-core machine, the target is still missed.** One run each had a worst window of 655 ms before and 268 after. Two more lost many cores to steal: the earlier build did not end within 110 s, and the later had 116 ms.

- `sync` had a p99 of 399 and 157 ms there, against 3 to 6 above. Its stall began at second 23 and 32 of the load, and twelve containers followed it. Three nodes with preallocated journals had 6 and 7 ms on
  that machine at 2,000,000 events/s. The 256 MiB of preallocation of `cluster start` are therefore the next suspect; twelve nodes were not run with more.
- Loops reached 84% in the ramp, and commits took over 4 ms, so the load still spread over eight stores first. Their compilers took up to 8 cores.

A store that is really needed still receives its whole share at once, and its keys have a p99 of 50 to 300 ms for several seconds. A gradual start was not built.
