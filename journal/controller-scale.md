# The controller with 200 nodes and 100,000 segments

`ControllerScaleBenchmark`, 800 containers, on an oversubscribed 32-core machine. CPU time of the leader, without sockets and
Raft; one or two runs each, and repeats of unchanged phases differed by up to 50%.

| | Before | After |
| --- | --- | --- |
| Heartbeats and empty reports | 0.03-0.05 cores | unchanged |
| Creating 10 streams of 10,000 segments | 3.3-3.4 s; longest iteration 351-373 ms | 0.76 s; 131 ms |
| Load reports, each segment at a tenth of its target | 22 MB a round; 0.16 cores | 1 MB; 0.11-0.15 cores |
| Failover of 1 node; of 65; of the leader | longest iteration 28-62; 19-35; 27 ms | unchanged |
| A view; a layout of 10,000 segments; a voter's heap | 18 KB; 472 KB; at most 34 MB | unchanged |

- Placement summed every container's load for each new segment, which blocked the loop for longer than a punctual node's
  failure timeout. It now keeps the stores in a heap.
- Every segment's report carried a key sample, which only a split uses. The samples grow with the cluster's bytes, so they were
  the one central cost that did. A container now omits them below 0.9 of the target. The benchmark's fake containers imitate
  both cases, with 10 and 0 keys.
- Failover planning was expected to be the problem, and was not: it depends on containers, not on segments.

## With four polls a second and the health policy

The same benchmark with 200 nodes and 20,000 segments, one run under a profiler on an oversubscribed machine:

| Phase | Cores of the leader | Longest iteration, ms |
| --- | --- | --- |
| Every segment reports load | 0.18 | 19 |
| The same with ten status requests a second | 0.25 | 24 |
| A tenth of the stores become slow, and a stream's 1,000 segments on them move | 1.09 | 30 |

Two fifths of the last phase were lineage marks, each of which asked for the tails of 10,000 segments after eight moves. A stream's marks are now at least an eighth of its segment count apart.
That phase then took 0.47 cores, in a run in which the first two took 0.25 and 0.31.

48 node processes on a quiet 32-core machine, which they saturated, had 20,000 segments, half of them under 20,000 events/s. The leader's control loop used 0.17 cores, and the container loops of each voter at most 0.15 together.
The status took 64 ms at the median and 327 ms at most. That was one run of 15 s.
