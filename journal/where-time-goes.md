# Where the time goes

The main job at full size is 2,000,000 telemetry events/s. Appends are single requests, so each phase has its median and its slowest 1%.
Running time and run-queue time are the kernel's, from `/proc/PID/task/*/schedstat`; machine time is from `/proc/stat`, `/proc/diskstats` and `/proc/net/dev`.

## The question for separate machines

One 32-core machine is CPU-bound at 1,200,000 events/s, so it cannot run the job at full size, and it has no network. On the 24 servers that the target allows,
is an append's time spent computing, sending, on disk or waiting, and are the slowest appends those of a few machines or of all?

## Before the redesign, at `dbdaa9ed`

| | One machine: 32 cores, three nodes, the generator | 24 servers and 16 generators with 8 cores each |
| --- | --- | --- |
| Run | `bench ingest`, 20 s after 20 s, three runs | `bench fleet`, 60 s after 70 s, 300 ms object writes, one run |
| Events/s, of 2,000,000 | 1,186,000; 1,143,000; 1,309,000 | All |
| Append, median and p99 | 11 to 16 s; 22 to 26 s | 24 ms; 614 ms |
| **The limit** | 2,000,000/s need 14 of 32 cores; 0.7 ms | 4.3 ms; about 10 ms |
| `client_queue`, median and p99 in ms | 81; 4,325 | 8.1; 46 |
| `container` | 8.8; 54 | 3.2; 15 |
| `replica` | 4.4; 38 | 5.0; 27 |
| `sync` | 5.2; 16 | 1.8; 11 |
| `result` | 42; 444 | 7.6; 137 |
| Generators' own p99: half, 90%, the last | | 67; 287; 1,475 ms |
| Computing | 25.3 cores in user code | Median server: 1.4 of 8 cores in the node. The busiest: 2.3 |
| Sending | 2.8 cores in the kernel, disk calls included; 1,500 MB/s | 1.5 cores in the network's tunnel; 116 MB/s out in 18,700 packets/s, and 82 MB/s in |
| On disk | Busy 57% of the time: 1,010 MB/s, 0.22 ms a write | Busy 56% of the time: 81 MB/s, 0.24 ms a write |
| Waiting | 3.7 cores idle; 34 threads ready to run and without a core | 4.3 cores idle, and 0.4 stolen by the host. Appends wait for our timers and for the network |
| Why the last were last | All were late: more work than cores | Slower machines. The three last generators lost 4.2, 1.5 and 1.4 cores to steal, and their own lag had a p99 of 1,352, 198 and 60 ms |

The one-machine rows below the limit are of the first run, which had no steal. `a72a80b2`, alternating with these runs, passed 1,104,000, 1,219,000 and 1,301,000 events/s.

**How the limits were counted.** On one machine, an event needs 3 µs to be generated and verified, which is not the product. The fastest known codec needs 1.2 µs to encode
it and 0.6 to decode it, for the reader and again for tiering. Compressing a row takes 1 µs, and the [passes over its packed bytes](roofline.md) 0.6. That is 7 µs, an estimate from parts.
Its latency is two synced writes of 0.22 ms and four loopback messages of 0.05 ms. On separate machines, it is two round trips and two synced writes. With the nodes stopped
and no other traffic, a one-byte TCP round trip had a median of 1.9 ms and a p99 of 7.0 ms on the median generator. The p99 limit takes one trip at each.

**What follows.** One machine is busy, so each event must cost less: it takes 22 µs, and latency needs spare cores, so about 11 are allowed. In cores, the generator's threads took 7.8 (with
packing), the writers' loops 2.2, the readers 3.9 and the generator's collector 1.1. In the nodes, tiering took 3.5, containers 3.5, unpacking 2.1, the journal 1.0, the compiler 0.7 and uploads 0.6.

Separate machines mostly wait, so their coordination must change. A third of the median is the writer's own batch delay. The two stages that cross the network take three to four times a bare round trip,
because a server sends nearly the 120 MB/s at which its tunnel saturates. Even the best generator had a p99 of 61 ms, so repeating the slowest machines' work would not reach 20 ms.

## One machine, after the redesign

`6f29f53a` alternated three times with `a72a80b2`. Its nodes shared the generator's session, which [was reverted](latency-tail.md#own-sessions-again) afterwards. Each cell has the three runs; † marks 0.4 cores of steal or more.

| Offered/s | Build | Passed/s | Median, ms | Worst window's p99, ms | Server cores | Generator cores |
| --- | --- | --- | --- | --- | --- | --- |
| 600,000 | `a72a80b2` | All | 13.3, 11.7†, 11.3 | 28, 37†, 24 | 8.7, 6.6†, 6.4 | 10.4, 8.4†, 8.4 |
| | `6f29f53a` | All | 6.0, 5.8, 5.5 | 12.4, 14.4, 10.9 | 7.3, 6.5, 6.1 | 6.2, 5.7, 5.4 |
| 1,200,000 | `a72a80b2` | 1,126,000†, all, all | 1,482†, 74, 167 | 15,204†, 1,941, 3,145 | 11.6†, 11.9, 12.1 | 15.0†, 14.4, 14.6 |
| | `6f29f53a` | All | 11.8†, 9.3†, 8.0 | 165†, 149†, 28 | 11.3†, 10.9†, 10.4 | 10.5†, 10.2†, 9.7 |
| 2,000,000 | `a72a80b2` | 1,123,000†, 1,286,000, 1,267,000 | 12 to 16 s | 23 to 28 s | 12.1†, 13.0, 12.9 | 14.9†, 14.3, 14.1 |
| | `6f29f53a` | 1,292,000†, 1,413,000, 1,618,000 | 0.8 to 5.9 s | 12 to 24 s | 12.0†, 12.3, 12.8 | 12.5†, 12.0, 12.7 |

This is the third run at full size, which had no steal.

| | 2,000,000/s offered | Before |
| --- | --- | --- |
| CPU for each event that passed; the limit is 7 µs | 16 µs | 22 µs |
| `client_queue`, median and p99 in ms | 31; 2,736 | 81; 4,325 |
| `container` | 5.0; 39 | 8.8; 54 |
| `replica` | 5.5; 46 | 4.4; 38 |
| `sync` | 3.8; 19 | 5.2; 16 |
| `result` | 11; 121 | 42; 444 |
| Computing | 22.1 cores | 25.3 |
| Sending | 3.4 cores in the kernel; 1,480 MB/s | 2.8; 1,500 MB/s |
| On disk | Busy 69% of the time; 890 MB/s | 57%; 1,010 MB/s |
| Waiting | 6.5 cores idle; 17 threads without a core | 3.7; 34 |
| Why the last were last | They waited in the generator, whose lag had a p99 of 11.5 s, beside a median latency of 0.8 s | All were late |

**What stands in the way is still CPU for each event: 16 µs, where 11 are allowed.** In cores, tiering takes 5.7, the generator's threads 4.7 with packing, the writers' loops 3.5, containers 3.1, the readers 3.0, the journal 1.2,
the generator's collector 0.9, and the compiler and uploads 0.7 each. For each event, packing and the container fell by about half and more. The writers' loops rose, because they send more requests, and tiering now also decodes.

Two leads are not followed up. Six cores are idle while writers are seconds behind, and nothing shows which queue holds them. And at 1,200,000/s, a segment target of 16 MB/s instead of 4 lowered the p99 from 27 to 15 ms and the
server cores from 11.3 to 10.2, in one run.

## The question for separate machines, after the redesign

The controller now loads as few containers as it needs, and writers batch by round-trip time. One machine has no network that saturates before a loop does.
On the same 24 servers, does the load spread far enough, and which waits remain?

That run was worse than the first, and the packer was changed for it. Two clusters differ by more than many changes, so a third runs the old and the new build on the same machines.

## 24 servers, after the redesign

Each column is one run of the same command, and each cluster had new machines. All events were verified, at the full rate. Machine rows are of the median server.

| | Second cluster: `78a3008c` | Third cluster: `4cd815a2` | Third cluster: `dbdaa9ed`, before |
| --- | --- | --- | --- |
| Append, median and p99 in ms; the limit is 4.3 and 10 | 43; 211 | 37; 259 | 40; 262 |
| Worst window's p99; longest wait | 510; 6,455 | 334; 1,999 | 578; 2,130 |
| Generators' own p99: best, half, 90%, the last | 113; 123; 428; 840 | 131; 140; 438; 545 | 209; 226; 356; 375 |
| Tail delivery p99; dispatch p99 | 253; 99 | 332; 67 | 2,359; 109 |
| `client_queue`, median and p99 | 8.0; 113 | 8.1; 146 | 8.2; 79 |
| `container` | 2.4; 24 | 1.9; 26 | 5.2; 44 |
| `replica` | 9.9; 45 | 7.5; 53 | 7.9; 100 |
| `sync` | 2.6; 17 | 2.5; 20 | 3.1; 29 |
| `result`, on the best generator | 14; 47 | 10; 47 | 9.0; 48 |
| Loaded containers | 47 to 48 | Up to 44 | Not logged |
| Computing: cores in the node | 1.7 | 1.7 | 1.7 |
| Sending: MB/s; packets/s | 95; 26,400 | 103; 26,800 | 128; 16,600 |
| On disk: busy; MB/s | 65%; 58 | 65%; 63 | 56%; 81 |
| Waiting: cores idle; stolen | 3.8; 0.7 | 3.4; 1.2 | 3.4; 1.2 |
| Why the last were last | One generator lost 3.4 cores; another's queue starved, which `d672b704` is meant to fix | Generators that lost 2 to 4 cores | The same |

**The redesign has not moved the fleet's latency much, and it is 9 to 26 times the limit.** The same old build had a median of 24 ms on the first cluster and 40 on the third, so the machines decide more than the build.

- Bytes fell by 11% and the container's stage by half, but packets rose by 60%. The packer took the network's delay for a lack of containers, and loaded a second one on each store, which doubles the requests.
  Its first fix did not help: it still added them at 42% of a core, and flapped between 24 and 44. **The second fix, which the final code has, has not run on separate machines.**
- Load left the servers with the most steal. But six servers then sent under 52 MB/s, while nine were at the tunnel's limit of about 117.
- What stands in the way is the network. The stages that cross it take 18 ms of the best generator's median of 29, against 3.8 for two bare round trips, with over 40% of the cores idle.
  The writer's round adds 8, because a shorter one would send more packets still. 64 writers that each reach every loaded container cannot send fewer.

The next design to try is fewer packets for each event: a writer sends to one node, which regroups the requests of many writers, or each gateway owns a few key ranges.

## 24 servers for ten minutes

`52f49cf6` with 32 generators, 300 ms object writes and one server killed; one run. Machine rows are of the median server. The tunnel's limit of 117 MB/s above [was a wrong guess](fleet-network.md#wrong-guesses).

| | Now | Third cluster above |
| --- | --- | --- |
| Append, median and p99 in ms | 21; 76 | 37; 259 |
| **The limit**: one bare round trip beside paced traffic | 2.1 to 3.1; 20 to 42 | Not measured there |
| Worst window's p99; longest wait | 145; 922 | 334; 1,999 |
| Generators' own p99: best, half, the last | 60; 63; 161 | 131; 140; 545 |
| `client_queue` of a request's oldest event, median and p99 | 11.6; 17 | 8.1; 146 |
| `container` | 1.2; 11 | 1.9; 26 |
| `replica` | 4.4; 22 | 7.5; 53 |
| `sync` | 1.9; 12 | 2.5; 20 |
| `result`, on the best generator | 5.8; 21 | 10; 47 |
| Computing: cores in the node | 1.3 | 1.7 |
| Sending: cores outside the node, mostly the tunnel; MB/s; packets/s | 1.6; 91; 13,100 | Not recorded; 103; 26,800 |
| On disk: busy; MB/s | 64%; 57 | 65%; 63 |
| Waiting: cores idle; stolen | 4.0; 0.4 | 3.4; 1.2 |
| Why the last were last | The two last generators lost 1.4 and 1.9 cores, and their own lag had a p99 of 44 and 31 ms | Generators that lost 2 to 4 cores |

The machines were quieter and the generators twice as many, so the columns do not show what the build gained; halving the packets is the part that is the build's.
Each of the two network stages has about the p99 of one bare round trip, which alone is the whole target. Of the median, 10 ms cross the network, and 6 wait for a round that a shorter one
[would repay with more queueing](fleet-network.md#what-each-factor-gains). What remains ours is a request and a result for each writer, server and round.

## One machine, at the full rate

`698e041a` passed 2,000,000 events/s in all three runs of 20 s after 25, with at most 0.02 cores of steal. [The comparison](final-comparison.md#ingest) has their latencies, the other rates and `a72a80b2`.
Each cell has the three runs. Machine and pool rows are of the middle 12 s.

| | 2,000,000/s | Before, at `6f29f53a`, of which 1,618,000/s passed |
| --- | --- | --- |
| CPU for each event; the limit is 7 µs | 11.2, 11.4, 11.6 µs | 16 µs |
| `client_queue`, median and p99 in ms | 7.7, 6.1, 7.7; 14, 9.5, 30 | 31; 2,736 |
| `container` | 1.2, 1.3, 1.2; 4.8, 7.1, 5.7 | 5.0; 39 |
| `replica` | 0.9, 1.2, 0.9; 3.5, 5.3, 4.3 | 5.5; 46 |
| `sync` | 2.6, 2.7, 2.7; 5.4, 6.0, 6.4 | 3.8; 19 |
| `result` | 1.9, 2.1, 1.8; 8.2, 7.7, 14 | 11; 121 |
| Computing | 17.7, 17.9, 18.2 cores | 22.1 |
| Sending | 6.4, 4.7, 4.9 cores in the kernel; 1,910 MB/s in 137,000 packets/s | 3.4; 1,480 MB/s |
| On disk | Busy 64, 68, 64% of the time; 1,180 MB/s | 69%; 890 MB/s |
| Waiting | 7.0, 8.4, 8.0 cores idle; 10, 6, 8 threads without a core | 6.5; 17 |
| Why the last were last | The p99 follows the generator's lag, whose p99 was 14, 3, 36 ms | A lag of 11.5 s |

| Pool | Cores running | Threads on the run queue |
| --- | --- | --- |
| The generator's threads, with packing | 5.1, 5.3, 5.3 | 2.8, 1.4, 1.9 |
| The writers' loops | 2.4, 2.7, 2.5 | 1.6, 1.0, 1.1 |
| Readers | 2.7, 2.7, 2.7 | 3.0, 2.0, 2.3 |
| The S3 emulator | 2.0, 0.5, 0.4 | 0.2, 0.2, 0.2 |
| Tiering | 5.0, 5.3, 5.1 | 0.2, 0.1, 0.2 |
| Containers and their side threads | 4.2, 4.0, 4.4 | 0.9, 0.5, 0.7 |
| The journal | 1.5, 1.4, 1.5 | 0.5, 0.5, 0.5 |
| Uploads | 0.5, 0.5, 0.6 | 0.6, 0.4, 0.6 |
| The nodes' compilers | 0.6, 0.5, 0.5 | 0.1, 0.1, 0.1 |

**What stands in the way is now waiting, more than CPU for each event.** The median second has a p99 of 21 to 25 ms, the best 17, and the worst of each run 70, 48 and 253.

- The median append takes 11 ms, of which 6 to 8 are in the writer's queue. A shorter round [costs the loops CPU for each request](writer-backlog.md#the-roofline-of-a-loop).
- Three quarters of the threads without a core are in the generator's process, while 7 or 8 cores idle. Earlier runs found the slowest appends in [client loops that had no core](commit-path-at-full-rate.md#what-stands-in-the-way); these runs did not trace them.
- The second of 253 ms was the first measured one, as was one of 170 ms at 1,800,000/s. That is three seconds after the first table commit is due, which is the suspect, but was not isolated here.

[Later runs](thread-priorities.md) showed that every table commit causes such a second, and so does a burst of compilation. Lower priorities for both, fewer wake-ups of the generator and a shorter round
roughly halved the worst window. One run of 62 s with those intervals, and priorities lower than the default ones, had these stages:

| Stage | `client_queue` | `container` | `replica` | `sync` | `result` | Append |
| --- | --- | --- | --- | --- | --- | --- |
| Median and p99, ms | 5.9; 8.3 | 1.2; 4.2 | 0.9; 2.9 | 2.6; 4.9 | 1.8; 5.4 | 10.3; 18.8 |

Its nodes took 12.5 cores and its generator 10.2, and six threads waited for a core. Tiering, at 5.1 cores, and the generator's threads, at 4.7, remain the largest parts. About two cores fewer would leave the
room that 1,800,000 events/s have; [tiering's roofline](transcoding.md#roofline) is half of its cost.

## With TLS, and after the fixes of lost data

`57f6ba49`, one run of 30 s after 25 in each column, without steal. Machine and pool rows are of the middle 15 to 18 s. The two kinds of machine have 32 virtual cores each.

| | EPYC, 2,000,000/s | EPYC, 1,800,000/s with TLS | Xeon, 2,000,000/s | Xeon, 1,800,000/s with TLS |
| --- | --- | --- | --- | --- |
| Append: median, p99, worst window's p99 in ms; the limit is 0.7 | 10.5, 23, 25 | 13.2, 57, 68 | 9.5, 15.0, 15.6 | 10.0, 22, 28 |
| CPU for each event; the limit is 7 µs, and 7.4 with TLS | 11.6 µs | 14.0 | 9.3 | 11.3 |
| `client_queue`, median and p99 | 5.9; 9.9 | 6.9; 22 | 5.8; 6.6 | 5.8; 8.6 |
| `container` | 1.2; 5.0 | 1.2; 8.2 | 1.1; 3.8 | 1.1; 5.1 |
| `replica` | 1.0; 3.5 | 1.2; 6.4 | 0.8; 2.3 | 1.0; 4.1 |
| `sync` | 2.6; 5.0 | 2.7; 5.9 | 2.6; 4.2 | 2.6; 4.6 |
| `result` | 1.8; 6.7 | 2.7; 20 | 1.4; 3.5 | 1.6; 6.9 |
| Computing, cores | 18.4 | 20.1 | 15.1 | 15.9 |
| Sending: cores in the kernel; packets/s | 5.0; 167,000 | 5.4; 211,000 | 3.1; 141,000 | 3.1; 176,000 |
| On disk: busy; MB/s | 67%; 1,170 | 64%; 1,060 | 67%; 1,170 | 63%; 1,060 |
| Waiting: cores idle; threads without a core | 7.4; 9.2 | 5.7; 13.9 | 12.7; 0.7 | 12.1; 1.2 |
| Loaded containers, and the cores of their loops and side threads | 5; 4.4 | 8; 6.2 | 4; 3.3 | 5; 4.1 |
| The journal; tiering | 1.5; 5.0 | 1.8; 4.4 | 1.1; 4.7 | 1.5; 4.0 |
| The generator's threads; writers' loops; readers | 5.3; 2.8; 2.7 | 4.3; 3.6; 2.9 | 3.9; 2.1; 2.4 | 3.5; 2.6; 2.5 |
| Why the last were last | The generator's lag had a p99 of 6.7 ms | A lag of 30 ms | No stage stands out | Client loops stalled for 200 ms when two more containers were loaded |

The limit with TLS adds 0.2 µs for encrypting and as much for decrypting an event's 950 bytes; that is an estimate.

**The machines are busy, so each event must cost less.** TLS adds 2.0 to 2.4 µs, five times its limit or more. It fills the loops, so more containers are loaded, and every writer then sends more requests.

The fixes cost no CPU that these runs can show. In alternating runs on the EPYC machine, `8798e18f` took 12.5 and 12.5 server cores without TLS, against 12.2 and 12.6, and 14.6 with it, against 14.4.
Three of those four runs without TLS lost a core to steal, and had worst windows of 69 to 190 ms.

These virtual machines' kernel has a setting that packs threads on few cores (`sched_vcpu_pack`). It probably explains why threads wait beside idle cores from about 70% utilization.
It belongs to the platform, and was not changed to test that.

## The question for separate machines, after the changes of placement

The balancer now limits its moves, and logs replace journal replicas by their write rates. Both have met 24 servers of varying speed only in the simulator, and one machine has no network that queues packets.
At 2,000,000 events/s, do the segments settle, do the journals write evenly, and what is the p99 beside that of `8798e18f` and of a bare round trip in the same minutes?

## 24 servers, after the changes of placement

`63f9822c` and `8798e18f` alternated on one cluster: 24 servers and 16 generators with 8 cores each, and six emulators with writes of 300 ms and reads of 30. Each run had fresh nodes, and measured 80 s after 50.
All six passed the full rate, and verified 235 million events each. Before each, with the nodes stopped, every server sent 91 MB/s in paced writes for 8 s, while every generator timed round trips to every server.
Each cell has the three runs, and machine rows are of the median server.

| | `63f9822c` | `8798e18f` |
| --- | --- | --- |
| Append: median; p99 in ms | 18, 20, 21; 155, 163, 123 | 20, 19, 22; 131, 82, 105 |
| **The limit**: one bare round trip, median; p99 | 3.1, 2.5, 2.4; 45, 41, 33 | 2.0, 2.1, 2.5; 41, 28, 49 |
| Worst window's p99; longest wait | 183, 222, 203; 1,327, 3,883, 721 | 342, 281, 164; 2,703, 1,778, 786 |
| Generators' own p99: half; the last | 64, 76, 104; 319, 379, 240 | 92, 71, 93; 500, 151, 161 |
| Dispatch p99, from the first generator; that one's steal in cores | 281, 301, 78; 4.5, 4.3, 0.7 | 116, 56, 66; 2.9, 0.3, 0.6 |
| `client_queue`, median; p99 | 10, 11, 12; 62, 75, 32 | 11, 10, 12; 42, 24, 27 |
| `container` | 1.0, 1.1, 1.2; 11, 14, 18 | 1.1, 1.0, 1.3; 15, 10, 18 |
| `replica` | 2.7, 3.0, 3.2; 21, 27, 41 | 3.2, 3.0, 3.7; 33, 21, 36 |
| `sync` | 1.8, 1.9, 2.0; 11, 15, 19 | 1.8, 1.8, 2.1; 15, 11, 17 |
| `result` | 5.5, 5.9, 6.2; 98, 99, 55 | 6.2, 5.8, 6.4; 73, 45, 51 |
| Computing: cores in the node | 1.1, 1.1, 1.1 | 1.1, 1.1, 1.1 |
| Sending: cores in the kernel; MB/s | 1.7, 1.7, 1.7; 89, 97, 90 | 1.7, 1.7, 1.7; 94, 96, 91 |
| On disk, MB/s: the median server; the busiest | 62, 59, 59; **67, 71, 66** | 55, 56, 57; 107, 112, 98 |
| Waiting: cores idle; stolen | 4.8, 4.5, 4.1; 0.5, 0.7, 0.9 | 4.4, 4.4, 4.1; 0.9, 0.6, 1.2 |
| Epochs, from the start of the measured time until just after the load | 302, 360, 170 | 685, 437, 550 |
| Why the last were last: that generator's steal in cores | 4.5, 4.3, 2.4 | 0.4, 2.0, 2.6 |

**The journals now write evenly.** The busiest takes 1.1 to 1.2 times the median's bytes, instead of 1.7 to 2.0, after 35 to 93 replacements of replicas.

**The balancer settles, apart from slow stores.** By the controller's log, the load was steady for 72, 55 and 68 s. In those times, 0, 1 and 1 of the 400 segments moved for an imbalance, and 94, 144 and 84 left stores
of a weight up to 0.35, which is 20 to 40% of the segments a minute. The counts of epochs above also include the packing that begins when the load ends.

**The p99 has not improved, and was worse in each pair.** In the first two, one generator lost over half of its cores to other tenants, and the median generator's p99 was lower or about equal. In the third, that was higher too,
by 11 ms. So these runs show neither a gain nor a loss of latency, and a cost of the limited balancing is not excluded.

What stands in the way is the network and the hosts: one bare round trip has a p99 of 28 to 55 ms, and an append needs two. The rule of 2.5 round trips allows 111, 102 and 83 ms, which is missed too.
The median generator is within it in two runs of three.

## After the speed changes

[The comparison](speed-comparison.md) has all runs on the EPYC machines. These are its first at the full rate, of `e5dbe013`, and its run with TLS and without steal, of `0e368d47`.
The Xeon's are all its runs of `aacbbcb7`: two of 60 s, and one of 30 s with TLS. They did not alternate with an earlier build.

| | EPYC, 2,000,000/s | EPYC, 1,800,000/s with TLS | Xeon, 2,000,000/s | Xeon, 1,800,000/s with TLS |
| --- | --- | --- | --- | --- |
| Append: median; p99; worst window's p99, in ms | 10.4; 22; 25 | 12.3; 42; 60 | 9.3, 9.6; 14.8, 15.5; 18.9, 16.6 | 9.8; 17.2; 21 |
| CPU for each event; the limit is 7 µs, and 7.4 with TLS | 11.6 µs | 13.6 | 8.8, 9.3 | 10.6 |
| `client_queue`, median; p99 | 5.9; 9.0 | 6.4; 16 | 5.8, 5.8; 6.6, 6.7 | 5.6; 6.5 |
| `container` | 1.2; 4.9 | 1.2; 6.2 | 1.1, 1.2; 3.8, 4.0 | 1.1; 4.3 |
| `replica` | 1.0; 3.5 | 1.3; 4.7 | 0.7, 0.8; 2.0, 2.4 | 1.1; 3.1 |
| `sync` | 2.6; 5.1 | 2.7; 5.6 | 2.5, 2.6; 4.1, 4.2 | 2.5; 4.1 |
| `result` | 1.8; 6.4 | 2.4; 14 | 1.4, 1.5; 3.1, 3.7 | 1.6; 4.3 |
| Computing, cores | 17.8 | 20.0 | 14.3, 15.1 | 16.1 |
| Sending: cores in the kernel; packets/s | 5.0; 168,000 | 5.0; 167,000 | 2.8, 2.9; 140,000, 141,000 | 2.9; 142,000 |
| On disk: busy | 68% | 69% | 62, 66% | 62% |
| Waiting: cores idle; threads without a core | 7.9; 6.5 | 6.2; 12.8 | 13.7, 12.6; 0.5, 0.9 | 12.0; 1.3 |
| Loaded containers; the cores of their loops and side threads | 5; 4.6 | 6; 5.7 | 4, 4; 3.3, 3.4 | 4; 4.0 |
| Tiering | 5.0 | 4.8 | 4.3, 4.6 | 4.1 |
| Why the last were last | In five of the six worst seconds, the nodes' compilers took 0.2 to 1.3 cores more | The same in the worst second; no second was under 20 ms | Single seconds of up to 41 ms, not traced | Two seconds of 35 and 46 ms, not traced |

**Without TLS, nothing measurable was gained.** The Xeon held the rate before these changes too. With TLS, an event costs 0.4 to 0.7 µs less, and fewer containers are loaded.

What stands in the way of each missed target:

| Target | Obstacle | Measurement |
| --- | --- | --- |
| 2,000,000/s on EPYC, with or without TLS | CPU for each event. The rate holds with 12 idle cores, and misses with 6 to 8, where threads wait beside them | The table above |
| 170,000 events/s for each core there | Tiering takes 2.4 µs, of which 39% are zstd's and 37% the transcoder's. Two rewrites gained at most 3% | [Transcoding](transcoding.md) |
| Dispatch in every phase | Surges reach the shared replicas and disk before they are restrained | [Interference](interference.md#where-dispatch-waits) |
| Twelve nodes on one machine | `sync` has a p99 of 116 to 465 ms while the load spreads to all twelve. Which causes which is unknown | [The runs](speed-comparison.md#twelve-nodes-at-800000-eventss) |
| 24 servers | One bare round trip exceeds the target | The previous section |
| A change of the values' shape | One or two seconds, with plain values in flight and deoptimized code | [Shape changes](shape-changes.md) |
| The object writes and failover CPU of `a72a80b2` | Fence records; and three times the wake-ups of the journal's loops, which come with a third less latency | [Fences](fence-chain.md), [the comparison](final-comparison.md#what-got-worse) |
