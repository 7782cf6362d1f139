# Failover time

## Problem

`bench failover` must show no key stalled for more than 500 ms after a kill, 1.5 s after a pause or the loss of the controller's
leader, and 250 ms in a graceful move. The first runs showed 0.5 to 5 s.

**Most runs below come from busy machines.** The development machine has 32 cores, and other jobs kept it at a load average
of 20 to 120. A second one was free of other jobs, but its virtual CPUs waited for the host for 9 core-seconds per second. A
full run needs about 20 cores. So the effect of one change on a stall was usually smaller than the noise, and where possible it
was measured as CPU time or as bytes.

## Breakdown

The new owner logs its recovery and replay time, and `ReplicatedLog` logs the fence and the registration at debug level.

Milliseconds in the last two full runs on the development machine. Ranges cover the victim's
four containers.

| Step | Kill, run 1 | Kill, run 2 | Pause of the leader, run 2 | Return after the pause, run 2 |
| --- | --- | --- | --- | --- |
| Fault to committed view, with any election | 317 | 362 | 862 | |
| Extent list, fence and tail copy | 60-94 | 99-221 | 61-112 | 14-50 |
| Extent registration | 20-40 | 73-209 | 56-162 | 17-50 |
| Replay | 28-113 | 22-317 | 38-180 | 43-85 |
| Fault to the last container's recovery | 571 | 1139 | 1292 | 84-150 each |
| **Longest stall** | **1044** | **2425** | **1901** | **709** |

**The targets were missed in every run on these machines.** About half of a stall follows the recovery: writers reconnect,
resend and catch up. That part is not broken down further. It grows with the ordinary append latency, and the history readers
dominate that: in run 2, p99 was 11 to 31 ms in each second at the full rate before they started, and 446 ms between the faults
afterwards, when the load average had risen from 17 to as much as 89 and the generator's own lag was 201 ms at p99. They reached
346,000 events/s instead of 500,000. At 20,000 events/s, in a quieter moment, the return after a pause stalled for 103 ms.
No run had a violation.

## The run on a nearly idle machine

With all changes below, 32 cores, 1.4 core-seconds per second of waiting for the host, seed 785502520, no violation. It **missed
the targets** except for the leader's kill.

| Phase | Longest stall, ms |
| --- | --- |
| Graceful stops | 1851, 1188, 1237 |
| Returns after a restart | 1262, 1032, 2294, 1753 |
| Kill | 1802 |
| Pause of the leader, and its return | 1597, 251 |
| Kill of the leader | 1155 |

The nodes used 14.1 cores and the generator 5.5, and the generator's lag was 508 ms at p99. Twice, appends stalled for seconds
without any fault: 2.1 s when the history readers started, and 5.5 s about 45 s later, which is when they end their first pass
and open the next. The first graceful stop and the kill began before those stalls had ended. The cause is not confirmed. The
suspects are the two layouts of 6,120 segments that each opening fetches, and journal reads at the end of a pass.

## What the history readers cost

A profile of one node when the 200 readers started showed 1.8 cores in the S3 client, one request for each 100 KB slice and reader,
and 1.7 in the compiler. The layouts were a wrong guess: the container loops were unremarkable. The requests allocated about 1 GB/s.
G1, unable to meet its 5 ms goal, had shrunk the young generation to 100 MB, and paused ten times a second for 17 ms.

Two changes went in together and were not measured apart: a slice cache in the history service, with readers choosing the node by
slice, and a young generation of at least 40% of the heap. With a test suite running beside it, the kill's stall went from 1,810 ms
(the longest latency of its 5 s, in a run that was stopped early) to 692 ms. The five runs that the third round starts from followed on the idle
machine, at 314ec3f, with seeds 2111935173, 1041135254, 1093378725, 1977864602 and 1436272728.

## Second round

All runs here had 16 cores, while builds and tests saturated the machine's other 16 and shared its disk. Appends took 100 to 180 ms
at p99 without any fault, with the container loops only 30% busy. **No run met a target, and the stalls cannot rank the changes.**
The steps that the nodes log could be compared. One run each of `--faults graceful_stop,kill`, in milliseconds:

| Step | Before | After the first four changes below |
| --- | --- | --- |
| Kill to committed view | 341 | 211 |
| Recovery after the kill, three containers | 69, 105, 111 | 52, 53, 170 |
| Recovery in a graceful stop, median of 9 | 305 | 134 |
| Recovery in a return, median of 12 | 260 | 170 |
| Generator's GC pause, median and longest | 34, 80 | 18, 50 |
| Stall of the kill | 692 | 672 |

| Change | Why | Gain by itself |
| --- | --- | --- |
| Replay during the extent's registration | They were sequential, and need nothing from each other | The shorter of the two, which the logs show as 9 to 154 ms |
| The failure timeout has its own timer | It was checked every 50 ms | 25 ms on average, by construction |
| Containers return after the warm-up, which also uses sockets to its own journal | The warm-up took 5.6 to 8.2 s, and containers returned after about 6.5 s | Not isolated. Before, a first recovery took 399 ms during a warm-up, and 71 and 98 ms at its end |
| History readers in their own JVM | Their buffers survive young collections | The generator's pauses above. The readers' JVM pauses for 78 ms at the median |
| A subscription ends from a window's least append time | A bounded reader read the journal for one late event of each quiet segment | Not measured |

One full run with all five changes, at a load average of up to 180, had no violation and no false verdict. Its p99 between the faults
was 618 ms, and its stalls were 745 ms for the kill, 3,244 ms for the pause, 1,319 ms for the leader's kill and 659 to 3,342 ms for
graceful stops.

**The time after the recovery** was broken down with acknowledgements counted every 25 ms, at 60,000 events/s. The first ones came
within 20 ms of a recovery, and the oldest events were acknowledged 300 to 400 ms later, while an ordinary append took 130 to 180 ms
at worst. That fits the two or three round trips of a connection, the writer's probe and its resend. No timer or backoff was found.

Considered and not built:

- **A standby that replays before a graceful move.** After its warm-up, a node replayed in 18 to 44 ms at 40,000 events/s, which the
  registration now mostly hides.
- **A minimum timeout of 150 ms.** It gains 50 ms, and a node that pauses for 100 ms would lose its containers.
- **Closing the sockets early**, through a process that shares the address space but not the descriptors. It helps only with
  SIGKILL, and needs `clone` from Java.

## Graceful stop

On the idle machine a graceful stop stalled for 450 ms, and a return for 128 ms. A return moves one container at a time. A stop moved all
at once, in the view that also made every other log replace the draining replica, so the recoveries waited for each other's fences and
for those extent updates. One run each of `--faults graceful_stop` on 16 cores, beside builds and tests, in milliseconds:

| Step | Before | With the first two changes below |
| --- | --- | --- |
| Extent list, fence and tail copy | 155-258, 9 containers | 20-62, the first 6 |
| Recovery | 208-527 | 86-181 |
| Longest stall of each stop | 1384, 1638, 1483 | 766, 680, 610 |
| Longest stall between the faults | 532 | 498 |

The load average was about 190 in the first run and 110 in the second, so part of the gain may be the machine's. A third run, with all four
changes and at a load average of about 125, stalled for 602, 1032 and 815 ms, and its returns for 467 to 1090 ms. **No run meets the target.**

| Change | Why |
| --- | --- |
| Containers move in four steps while the node is still up | As above. The journal keeps three replicas during the moves |
| A session and a fence of one epoch share a manifest write | The later request waited for a second write of both copies. This applies to a kill too |
| The move follows its checkpoint at once | It waited for the next tick, up to 50 ms, whose entries the new owner replayed. The replay is now the longest step |
| The Raft server closes before the S3 client | It could outlive its controller by a second, and take part in the election |

A stopping leader does not transfer its leadership. Its successor led 740 ms after its exit in one run, and within 330 ms after the last change. Commits do not need the controller, but a split
that is in progress at that moment waits for it.

## Third round

Five runs on the idle machine had kills of 350, 659, 299, 369 and 305 ms, and returns of 131, 397, 183, 216 and 152 ms. The logs of
the two misses were gone, so their causes are not proven. Two temporary probes found four candidates: the age of each late
acknowledgement by container, and a stack sample every 10 ms of each event loop that had not run a queued task.

| Finding | Evidence | Change |
| --- | --- | --- |
| **A new owner refused the first batch of every idle segment queue.** Only queues with a batch in flight started a new attempt, and attempts are not persisted. The others got `OUT_OF_ORDER`, waited for a backoff, sent a probe and only then the rest | `refuseBatch` in the samples just after a recovery. The second round's "no timer or backoff was found" was wrong | A queue starts a new attempt on each new connection |
| **A kill was detected by the failure timeout**, which is 200 ms at best. It is up to 550 ms for a node that has recently started or paused, as a victim of this benchmark may have | 237 and 239 ms from the kill to the view | `AddressSpaceHolder`, below |
| **The backlog's read-back stalled more than the move.** After 1 s, each moved container loaded its whole memory budget of windows, into untouched memory and through all 16 read threads | On 16 busy cores, a move stalled for 365 ms, and the same containers for 1,790 ms from one second later | One window at first, and one more with each completed upload |
| **The warm-up restored no checkpoint on a busy machine.** Its rounds ended by time, before the first 8 MiB | `checkpointBytes=0` in all four recoveries of a restarted node | A checkpoint interval of 8 KiB, up to ten shorter rounds, and duplicate batches |
| Each checkpoint encoded every run of every untiered window by reflection | Checkpoints were 5% and 11% of the container loops' samples during stalls, in two runs | Packed runs, encoded once for a closed window |
| `UploadBody` listed a chunk's components on the container's loop | One block of 50 ms | It does so on the worker |
| A stopping leader could exit between a seal and its activation | Found by reading | It starts no automatic epoch |

The first two rows of the next table show the holder by itself; the other changes were measured together. All figures are
milliseconds, from `--faults graceful_stop,kill` on 32 cores with the probes. **The host was contended in the first run** (7 core-seconds
of waiting per second, against 0.05), so it overstates the gain; compare also with the five runs above.

| Step | Before | After | After, without speculative traps |
| --- | --- | --- | --- |
| SIGKILL to a closed socket, a bare JVM with 3 GiB, alternately | 497, 707, 504 | 1.9, 0.6, 0.6 | |
| Kill to committed view, with the benchmark's search for the process | 239 | 43 | 52 |
| Extent list, fence and tail copy | 36-82 | 9-12 | 5-7 |
| Checkpoint and replay of 2 to 9 MB | 50-170 | 59-79 | 73-126 |
| Extent registration, during the replay | 42-77 | 13-19 | 13-29 |
| From the last recovery to the end of the longest stall | 179 | 9 | 20 |
| **Stall of the kill** | **696** | **147** | **208** |
| Graceful stops | 464, 105, 733 | 119, 78, 74 | 84, 62, 65 |
| Returns | 205, 456, 270, 1138 | 90, 106, 109, 92 | 100, 78, 96, 88 |
| Restart to the first returned container | 11,000-14,600 | 7,600-8,500 | 7,700-8,700 |

The five runs [below](#runs-on-release-010) followed at 8a5556c, without probes, with seeds 2039446758, 1398722659, 2118411024, 410019674 and
852365600. In them, containers did not wait for the Kafka warm-up (785478b), which is 2.3 s of the last row. In the two with the least
steal, stops took 60 to 127 ms, as above, but returns 93 to 204 ms. So 285d1ca restored the wait. That is a guess: other
changes lay between the two measurements, and no run followed.

On 16 cores beside builds and tests, at 60,000 events/s, one run with all changes still stalled for 368 to 1,425 ms. An earlier one
without the first change stalled for 246 to 663 ms. The outside load varied too much to compare them.

**The address space holder** is a `clone` with `CLONE_VM` alone. The first version prepared its descriptors in a Java thread with a
private descriptor table. That crashed the JVM, which reads its own classes through a descriptor. Now the child runs a chain of
`makecontext` calls, and no Java code sees another table. The alternative, a failure timeout near 100 ms, was not built: collections
paused nodes for up to 55 ms on 32 cores, and for over 200 ms on 16 busy ones.

**Not adopted: `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`.** The compiler uses about one core of each survivor for 10 s
after a fault, and deoptimization was the suspect. The flags did not lower that, and one run, above, shows no clear gain.

## Changes

| Change | Why | Gain by itself |
| --- | --- | --- |
| Warm-up on a private cluster in memory | A restarted node's first recovery took about four times as long as its second | CPU time of the container's thread in the first recovery of a restarted node, at 10,000 events/s: 260, 258, 266, 259 ms without; 64, 92, 64, 50 ms with. No gain for the first recovery on a node that had served for 10 s: 92-107 ms without, 91-118 ms with. It lasted 5 to 13 s on the busy machines |
| Adaptive failure timeout, 550 ms down to 200 ms | A kill is not noticed at once; see below | Not isolated. Kill to committed view at the full rate: 387 ms before, with a smaller process; 270, 317, 327 and 414 ms after. A late heartbeat widens the timeout, so a busy machine gains little |
| Election as soon as the leader's node fails | A Ratis follower waits up to two election timeouts | Kill of the leader to committed view: 735-1117 ms before, without client load ([failure detection](failure-detection.md)); 479, 506, 587 and 938 ms after, with it. The adaptive timeout contributes too |
| Eight parallel reads in a replay, 16 read threads | One log's entries are scattered among those of eleven others, so 8 MiB take about 1,000 direct reads | Not isolated. Replays of 7 to 9 MB on a warm node then took 54 to 103 ms |
| Checkpoint before a voluntary move | The owner can write it while it still serves | Replayed bytes, of which about 0.3 MB are the checkpoint: 0.5 to 8.9 MB before, 0.8 to 4.0 MB after |
| Live voters first in `ExtentRegister` | A paused first voter cost every recovery a timeout of 250 ms | Found by reading; not measured |
| A recovered backlog is read back after 1 s | Four windows for each container were read during the resends | Not measured |

A paused or slow journal replica needed no change. In simulated time, no commit takes 5 ms while one replica is paused or
resuming, or 10 ms while one syncs in 400 ms (`ReplicationTest`). This was not measured on real processes.

## What failed

- **"A closed connection triggers failover at once" is false for a large process.** Linux frees the address space before it
  closes the sockets. A JVM with 3 GiB of direct memory closed its socket 580 and 643 ms after SIGKILL. A node in this
  scenario has 5 to 8 GB resident. Hence the adaptive timeout, which also shortens the stall after a machine dies.
- **Transparent huge pages** (`glibc.malloc.hugetlb=1`). With 4 MiB blocks, as Netty allocates, 7% of the memory was huge and
  the close took 476 and 582 ms. With 16 MiB blocks it took 107 and 125 ms, but allocating 3 GiB took 6.8 and 10.2 s instead of
  1.8 s, which would be paid on event loops. Not adopted.
- **ZGC for the generator.** Its G1 pauses were 88 to 163 ms, because 200 readers' buffers survive young collections. With ZGC,
  the heap grew to 6 GB when the readers started, one minor collection took 4.3 s, and the generator's lag reached 2.6 to 3.8 s
  in three of three runs. Reverted; the readers' buffers were halved instead.
- **ZGC for the nodes.** G1 paused them for 11 to 22 ms at the median, and single pauses reached 0.5 and 4 s. One run with each collector: kill 1188 and 1171 ms, pause
  4948 and 3506 ms, leader kill 1786 and 786 ms. The generator's lag dominated both, so this decides nothing.
- **Draining a part of the backlog between faults**, to keep the journals small. All containers share the journal's files, so the
  slowest one pinned nearly all of them, and writers were throttled at 5.9 GB untiered. The cap now stays for all faults.
- **A first warm-up** made 4,000 round trips in sequence, and took 16 to 36 s on a busy machine. It now has a time limit.

## Open

- In one of five runs at `ace54f8`, the killed node's return stalled keys for 424 ms on a quiet host (seed 1862394300). Five runs before those had
  graceful stops of 160, 95, 127, 274 and 161 ms and returns of 195, 129, 204, 465 and 213 ms; the fourth had 471 s of CPU steal.
- **A node that takes containers compiles for seconds**, on up to 1.5 cores, and its memory grows by gigabytes, at 0.6 s of page
  faults for each. Next: touch the memory budget at start, and warm the S3 client's read path.
- At a load average of 200, where appends took seconds, one fence took 11 s after the old owner had given up its handover and
  exited. It was seen once, and not explained.
- A checkpoint keeps only the first index element of each run, so a tail reader that lags behind it scans the whole window.

## The rolling restart after the poll delays

One run of `bench failover --faults graceful_stop` at `a4250a8`, on the development machine, stalled a key for 332 ms against a target of 250. The
return stalled for 250 ms, and 7,527,022 events were verified. It was not repeated, and neither the machine nor a code change is excluded as the cause.

## The resulting rules

### Steps

| Step | After a failure | In a graceful move |
| --- | --- | --- |
| Detection | A closed connection, or silence for `controller.failure-timeout`, which shrinks from 550 ms to 200 ms while a node's heartbeats are punctual | None. The owner writes a checkpoint first, and still accepts appends |
| Election | Only if the node led the controller. One live voter stands at once | None. A stopping node stays until its containers have recovered |
| Assignment | One Raft commit, and a push of the view to all nodes | The same |
| Fence | The new owner fences the journal replicas, and copies the uncommitted tail | The same |
| Replay | The last checkpoint and the entries after it, normally at most 8 MiB, in parallel reads. Meanwhile the owner registers an extent with the controller | The checkpoint, and the entries of one Raft commit's time |
| Resend | Writers poll for the view every 20 ms once a connection closes or has been silent for 100 ms | The same |

The containers of a failed node recover in parallel. Those of a stopping or drained node move in four steps, each after the previous one
has recovered, and the node stays a journal replica until the last; whatever remains after 2 s moves at once. Containers return one at a time, once the node has been up for 3 s and has warmed up.
A new owner tiers one window of a recovered backlog after 1 s. It adds a parallel upload with each completed one, and at doubling intervals.

### Killed processes

Linux closes the sockets of a killed or crashed process only after it has freed its memory, which takes about 200 ms for each GiB.
A node therefore starts an idle child process, `memory-holder`, that shares its address space and exits just after it. The sockets
then close within milliseconds. `ps` shows the node's arguments and resident size for the child, which uses no memory of its own.

This needs Linux 5.9 and glibc 2.34, on x86-64 or (untested) AArch64. Elsewhere, and if both processes are killed, as by the kernel's
out-of-memory killer, the failure timeout applies.

### Overload and partitions

| Condition | Rule |
| --- | --- |
| A node pauses repeatedly for over 200 ms | Its timeout is multiplied by the number of such pauses in about the last 10 s, up to 8. A node that dies in that state is noticed within 4.4 s |
| The controller's leader hears no majority of the voters | It marks no node down, since it may be the one that is slow or cut off |
| The controller hears neither a container's owner nor a majority of its replicas | The container keeps its owner, which may still commit. `cluster status` names the awaited nodes |

### Warm-up

A starting store runs a private cluster in memory for a few seconds (`store.warm-up`), so that its first recovery and its
first seek do not wait for class loading. With `kafka.port` set, it also produces to a Kafka listener there for 1.5 s. That cluster
listens on free loopback ports, and its log lines come from threads named `warm-up-*`.

### `bench failover`

```
bin/tierstream bench failover --dir /mnt/nvme --object-store-dir /dev/shm --json
```

It appends 100,000 events/s to 6,120 segments on three nodes, by the common method. After the warm-up it tiers
the history so far, which 200 readers in a separate JVM then scan and check at five times the append rate in all. It caps the emulator's write
bandwidth, so that a backlog accumulates, and runs these phases:

| Phase | Action | Field | Target |
| --- | --- | --- | --- |
| `graceful_stop` | SIGTERM to each node in turn | `graceful_stop_stall_ms` | 250 ms |
| `kill` | SIGKILL to a node that does not lead the controller | `kill_stall_ms` | 500 ms |
| `pause` | SIGSTOP to the controller's leader | `pause_stall_ms` | 1.5 s |
| `return` | A restart or SIGCONT after each of those, until the containers have returned | `return_stall_ms` | 250 ms |
| `leader_kill` | SIGKILL to the controller's leader | `leader_kill_stall_ms` | 1.5 s |
| `drain` | The cap is lifted, and two nodes tier the backlog from their journals | `drain_stall_ms` | |

- `--faults` selects some of `graceful_stop`, `kill`, `pause` and `leader_kill`.
- A stall is the longest latency of any append that was due during the phase, detection included.
- The victim of a kill or pause owns at least 2,000 active segments and 2 GB of untiered events. `phases` lists both for each.
- `outside_faults_p99_ms` covers the seconds between the phases. `history_max_wait_ms` is the longest wait of a history reader.
- A reader's error or gap is a violation. A missed target is not: `verdict` names those.
- The run lasts until its phases have ended, and at least for `--duration`.
- Two settings differ from the defaults: `scaling.merge-delay=1d` keeps the segments, and `journal.capacity=13GiB` holds the backlog.
  The journals take about 30 GB in all, and the emulator about 11 GB. The stream has high priority, so it may fill 90% of them.
- A lower `--rate` scales the segments and readers down in proportion, and the backlog by the square. The report then has
  `scaled_down: true`.

## Slow returns after probation was added

At `5c3da19a`, a node's return took 11 to 51 s instead of about 10, and keys later stalled for 33 to 75 s.

**The stalls were throttling.** The victim's backlog stood at 3.6 GB from 142 s to 175 s although tiering was capped, and three such backlogs
are where a journal of 13 GiB starts to pace a stream of high priority. Another run stalled at 10.9 GB in all, and a third with 3.5 GB on the victim. The journals therefore hold
about 100 s of the cap, not the 130 s of the estimate, and a run without the defects below lifts the cap earlier.

**The slow returns were two false probations,** of at least 15 s each.

| Cause | Evidence | Change |
| --- | --- | --- |
| Under the cap, uploads time out after 30 s. The store with the oldest uploads failed first, while another had completed a small one | `nodeId=1 is on probation: its requests to the object store fail`, and no containers for 36 s | Heartbeats carry the age of the oldest upload. Failed uploads are no symptom while most stores have one older than 10 s, and for 15 s after |
| A restarted store reported no container as ready before its first bucket check, which includes a conditional write. That write waited behind the cap | A container recovered in 113 ms, and counted as `SLOW_RECOVERY` for 2.5 s. On a faster machine the containers came earlier, and it reached the limit of 3 s | A container from a running store is ready without the check, which is meant for a start from old directories |

The second defect also put a store on probation if it restarted during an outage of the object store. `GreyFailureTest` now has that case.

Wrong guesses:

- **The warm-up, the repair of sealed extents, or an empty container.** The warm-up takes the 8 to 10 s that it took before, the returning replica lagged by
  less than 0.4 s, and every returned container had its 500 or more segments.
- **That the first cause was the only one.** It was the only one on a machine with CPU steal, where the warm-up outlasted the bucket check's timeout.
  The next run on a quiet machine still had two returns of 29 s.
- **That the journal's padding was new.** At 1,000 events/s, a journal of 256 MiB was full at 72 MB of untiered events, and 0.1.0 was not at 82 MB. But
  0.1.0 pads each write to 4 KiB too. The scenario's estimate now includes the padding.

Two more changes aim at the p99 between the faults, most of which is the start of the 200 readers. They were not measured apart.

- A reader's index lookups start in time slices of 1 ms. Hundreds had started in one iteration of the container's loop.
- The generator uses ZGC, as in the other scenarios. Its G1 pauses were 13 ms at the median and up to 101 ms. The readers' JVM keeps G1: with ZGC and 1.7 GB
  of live buffers, it collected about once a second, for up to 3.5 s.

Three consecutive runs at `7da97270`, on 32 cores that ran nothing else, none with a violation. The host was contended in the first two. Times are in milliseconds.

| Seed | Kill | Pause of the leader | Kill of the leader | Graceful stop | Return | p99 between faults | Return's length (s) | CPU steal (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Target | 500 | 1,500 | 1,500 | 250 | 250 | 20 | | |
| 1018788621 | 236 | **13,828** | 729 | 150 | **17,170** | **22** | 11-18 | 639 |
| 1783719944 | 207 | 502 | 220 | **746** | **334** | **111** | 11-16 | 464 |
| 829031935 | 191 | 758 | 176 | 128 | **510** | **55** | 11 | 44 |

**No run meets every target.** In the first, commits slowed to seconds from 85 s on, 11 s before the pause, and journal syncs took 449 ms at p99. The backlog
was then about two thirds of the level of throttling. The contended host is the suspect, and is not proven. The third run's 510 ms came 3 s after a restart, before any
container had returned, and its longest sync was 291 ms. Its seconds between the faults are mostly the start of the readers, where the p99 is worse than the
25 ms of the run before the last two changes. Whether those changes or the host caused that is unknown.

The scaled-down run of `BenchFailoverIT` takes 72 s instead of 146 s, half of it in four warm-ups. It took 133 s beside builds.

## Above the full scale

`--rate` may exceed 100,000. The segments, the backlog and the readers' 500,000 events/s then stay the same. These are single runs of `df3d0888` with telemetry on a quiet 32-core machine,
with 8 writer threads in the generator. Times are in milliseconds.

| Events/s | Kill | Its return | Pause of the leader | Its return | Drain | p99 between faults |
| --- | --- | --- | --- | --- | --- | --- |
| 400,000 (40 s of CPU steal) | 483 | 397 | 1,097 | 166 | 259 | 68 |
| 800,000 | 427 | 465 | Not run | | 3,982 | 45 to 113 in single windows |

The second run was ended during its verification, so its figures are the longest appends that the generator logged, which it samples. A recovery took 190 to 300 ms, half of it the replay. The rest
of a stall is detection and the resend, in which a writer's window grows again from one request.

**Open: the drain.** When the cap was lifted on a backlog of 15 GB, journal syncs took up to 700 ms. A backlog is read back as fast as uploads complete, whatever that does to commits.
[backlog-reads-delay-appends](bugs/backlog-reads-delay-appends.md) has the causes in smaller runs, and their fixes.

## Runs on release 0.1.0

Five consecutive runs of `bench failover` on the common hardware, none with a violation or a
reader's error. Times are in milliseconds, and the two columns of the rolling restart have the worst of its three nodes.

| Run | Kill | Pause of the leader | Kill of the leader | Graceful stop | Return after it | Return after the kill | p99 between faults | Largest node (GB) | CPU steal (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Target | 500 | 1,500 | 1,500 | 250 | 250 | 250 | | 4.29 | |
| 1 | 151 | 889 | 229 | 157 | 200 | 119 | 28 | 4.25 | 120 |
| 2 | 276 | 664 | 210 | 163 | 246 | 122 | 34 | 4.18 | 157 |
| 3 | 225 | 610 | 220 | 137 | 120 | 115 | 24 | 4.27 | 4 |
| 4 | 176 | 541 | 200 | 88 | 150 | **424** | 52 | 4.16 | 2 |
| 5 | 190 | 831 | 239 | 93 | 130 | 114 | 23 | 4.27 | 6 |

The killed node's return misses its target in run 4. The host was quiet, and the cause is not established. A return after the pause stalled keys
for at most 73 ms, and the drain for 204 to 317 ms. A run uses about 19 cores; with less CPU the stalls are longer.
