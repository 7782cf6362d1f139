# One health policy

## Problem

Two detectors judged a store. `WorkComparison` moved its containers once commits took 1 s. `CongestionTracker` lowered its share by a tenth every 750 ms, to a fifth at the least, once they took
three times the median. Neither saw a node that is slow but commits, and only the second placed load. A stress test on nine nodes found:

| Fault of one node | When load left it |
| --- | --- |
| Stopped 50 to 90% of the time, in cycles of 0.1 to 0.5 s | Not within 30 s, and status did not name it |
| An eighth of a core | Three quarters within 35 s. With journals of 1 GiB, the cluster fell from 80,000 events/s to as few as 26 |
| A twentieth of a core, while another zone was down | It lost its containers but stayed a replica, and the cluster's p99 was 258 and 479 ms |

A throttled store also looked idle and attracted segments, and every split restarted the balancer's observation.

## Decision

`HealthPolicy` is a pure function of the heartbeats. It gives a weight and a cause, which `HealthTracker` integrates over time. Segments, replicas, the owners
of a failed store's containers and status all read that tracker. `CongestionTracker` is gone.

A store measures three delays, with and without load. Each is compared with the median of its *peers*: the stores that commit at least three quarters of its rate.
A store that is late under more load than any other has no peers, and so is overloaded and not slow.

| Delay | Probe | Late beyond | For |
| --- | --- | --- | --- |
| Threads | The timers of the most punctual container loop | 2 ms and 4 times the peers | 1.25 s |
| Appends | A timer, and then a wait for the commit of all entries | 10 ms and twice the peers | 1.25 s |
| Tiering | An empty task on the tiering threads | 1 s and 4 times the peers | 1.25 s |

**There are two responses, because they differ in cost.** Moving a segment pauses its keys for milliseconds, so a wrong verdict is cheap, and the thresholds can be low. Moving a container stalls
its keys for a recovery, so [probation](grey-failures.md) keeps its thresholds of seconds.

- While a store is late, its weight falls by a factor of 0.3 to 0.85 every 750 ms. Below 0.25 it counts as 0: segments leave, and logs take another replica of its zone. The load poll names such nodes.
- The weight returns in 4 s. That time doubles with each relapse, up to 4 minutes, so the weight of a machine that stays slower settles near its capacity.
- While the peers' own appends take over 7 ms, they have no spare capacity. A late store then keeps the square of the limit's ratio to its delay, and with late appends at least 0.3.
- A throttled segment keeps the load that it had before, and a throttled store receives none.
- A failed store's loaded containers go to the stores with the least load for their weight.

## Measurements

Nine nodes on a quiet 32-core machine, 80,000 JSON events/s, one run of each fault. Keys were sampled once a second. Late appends then counted after 0.75 s, which [caused too many moves](bugs/balancer-never-settles.md).

| Fault of a loaded node | It owned no key after |
| --- | --- |
| An eighth of a core | 3.1 s |
| Stopped for 50 of every 100 ms | 2.1 s |
| Stopped for 150 of every 300 ms | 3.1 s |

With an eighth of a core and journals of 1 GiB, the worst 10 s of a minute had 79,738 of 80,000 events/s. With a zone down and a twentieth of a core, the p99 was 6 ms while the node owned no key, against
8 ms before the fault. In that run the node first [attracted load](container-packing.md#wrong-guesses-1), and appends took up to 2.4 s; the run was not repeated after that fix.

## Rejected options

None of these was built.

- **A field for offered load in append requests.** A writer whose buffer is full blocks its caller, and knows the offered load no better than the store.
- **Capacity in bytes a second instead of a relative weight.** A store that was late at 5 MB/s while its code was being compiled would stay limited through the ramp that follows.
- **Tiering lag as the signal.** A backlog after a failover, a slow bucket and a damaged window all cause it, and it would follow the container to each next owner. The wait for a thread belongs to the node.
- **Deriving slow replicas from the view**, as stores without containers. Only probation shows there.

## Wrong guesses

- **That an idle node on an eighth of a core looks healthy.** Beside 7 busy loops, a sleeping thread woke 3.7 ms late on average, against 0.3 ms.
- **That a slow node still cost the others after its load had left.** Their median rose from 3 to 19 ms. The test had put its busy loops on the one core that handles the disk's interrupts. In the case with a zone down, moving them to another core took the p99 from 62 to 6 ms.
- **That the probe may draw random intervals.** Four store tests depend on the random delay before a recovered window is tiered. The intervals now follow the golden section, which also cannot lock onto a periodic stall.

## Limits

- The policy did not shrink the code. The rules of probation stayed, since each guards a recorded bug, and the three probes and the weight are new.
- A node with only the journal role measures no delays. It is replaced as a replica only when it lags.
- A store on a slow link that has no load shows no delay, so it is tried again after each recovery of its weight.
