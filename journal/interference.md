# Slow appends, and a surge beside a steady stream

## Problem

At `0930c15`, a burst of splits stalled unrelated streams for 300 to 400 ms, and runs on separate machines had stalls of seconds. Neither had a
known cause, since only the whole latency was measured.

All real runs below shared 18 cores with builds and tests, at a load average of 45 to 95. They show that the tools work, and rank nothing.
The comparisons are in virtual time.

## Stages

The replica puts its sync time in its status, and the container puts its three stages in each result. The client so has all five for every
request, and `bench` needs no access to the servers, which also serves remote clusters and shards. Scraping the metrics was the alternative,
but their histograms count entries and cannot be matched to a slow request. Clients return one request's times in 64, for the metrics.

Each loop reads the clock once for each message, task and socket read. Every 10 ms it reads its CPU time, its time in the run queue
(`/proc/thread-self/schedstat`) and the collector's total. A watchdog thread with stack traces would name the method as well, but would wake
200 times a second in every client. The cost of the clock readings was not measured.

The first run explained itself: nearly every outlier was `not_scheduled`, such as 474 ms in the run queue within an iteration of 566 ms.
A later one showed collector pauses of 25 to 113 ms on the starved cores.

## The stall in a burst of splits

**The splits were the wrong suspect.** The stall is reproduced without any. A writer with a backlog keeps four requests of 1 MiB in flight to each
container. A container accepted 16 MiB of uncommitted bytes, and then paused every connection that sent anything, dispatch included. All containers
queue at the same replicas, so twelve of them hold 192 MiB or more, which is 200 ms at 1 GB/s. Splits only spread the surge to all containers.

`SurgeIsolationTest` has 24 writers upload a backlog through disks of 262 MB/s, beside a stream whose p99 is 2.9 ms when alone.

| Version | Steady p50, ms | p99 | Maximum | Upload, MB/s |
| --- | --- | --- | --- | --- |
| Before | 224 | 559 | 579 | 216 |
| `InputGate`, and requests from 64 KiB | 8.1 | 29.5 | 36 | 194 |
| `InputGate`, and requests from 1 MiB (by a mistake) | 47 | 366 | 380 | 209 |
| `InputGate`, and requests from 32 KiB | 7.6 | 18.0 | 22 | 197 |

So both halves are needed. The container can pause a connection only after it has read a request, and the first requests of all writers arrive
together. Small requests without the gate were not measured.

Considered, and not built:

- **Equal shares for streams or connections.** A steady stream of 100 MB/s is as heavy as an upload in each container, and would be slowed alike.
  What differs is that an upload takes whatever it gets. So a stream's limit follows the rate at which it ran without a pause.
- **One window for all streams, set by the latency.** On a noisy network it would shrink below what the main load needs, which then never catches up.
- **Pacing, as for quotas.** It acts on each segment queue after its first batch, and a split starts new queues.
- **Holding requests in the container.** It is exact, but needs memory for each connection, and a pause needs none.

**A failure:** the first rule shrank requests after any wait of 10 ms in the container. Where a commit took longer than that, they stayed at their
minimum, and an upload on the starved cores ran at 7 MB/s. The tolerated wait now grows with the commit time. With a round trip of 20 ms, the test's upload reaches
184 MB/s.

One real run followed, at a load average of 71 (`--phases calm,split_burst --scale 50 --rate 10000 --duration 6s --seed 2`, tmpfs). The upload took
617 MB in 6.8 s and ended with 557 segments. **It missed:** the steady p99 was 65 ms against 10 ms when calm, and the longest wait 128 ms.

## Readers, groups and merges

One run of all phases on 32 quiet cores (`5c3da19a`) missed beside cold readers, filtered groups and reconnects. The guess was that the cold readers shared
the measured writers' loops or connections. They do not: they have their own process. They share only the machine's cores, and the measured client's
outliers are `not_scheduled`. In the first two seconds of that phase, 70 threads were runnable. Profiles show the compilers of four JVMs, and the readers' collector.

| Phase | Cause | Change |
| --- | --- | --- |
| Cold readers | Each completed fetch scanned up to 512 others. A guess from the code, which the profile put at only 6% of the reader's loops | A queue of decodable slices |
| | Parquet formats an unused message for each page header; choosing a node used streams; each slice woke two threads | One protocol object for a slice, a loop, and shared tasks |
| | A fetch timed out after 1.5 s in a busy node's queue, and was sent again | Only a silent node's fetches are repeated |
| | A fresh node served tens of thousands of slices a second while its compiler ran | A rate that started at 2,000 a second (`e6800307`); removed again |
| Filtered groups | The first group held its loop for 70 ms of class loading | The warm-up runs a group |
| | Each of 54 leaves planned all segments again, 56 ms in all | Leaves within 100 ms share an assignment |
| Lagging readers | Each new reader scanned 4 MiB outside the time slices, and never skipped cached entries | It waits its turn, and uses the sparse index |
| Large events | The split burst's merges fell in this phase: one round could retire 2,048 segments, and held a loop for 120 ms | 40 segments a round for each store |
| Reconnects | Each writer asked the controller for the layout | Writers that open within 1 ms share a request |

The gain of each change by itself was not measured: the machine for such runs had a p99 of up to 100 ms without any disturbance. The group of a phase that
counts as incomplete is the one that the phase's end interrupts.

Each cell is the worse of the two streams' worst-window p99, and the longest wait, in ms. The seed sets the sizes, so columns differ in load too. The host
delayed the machine's cores by 3, 9, 23 and 58 core-seconds in these runs.

| Phase | `c31143e6`, seed 11 | `8ed43f49`, seed 21 | Seed 22 | Seed 23 |
| --- | --- | --- | --- | --- |
| Calm | 4, 15 | 6, 19 | 5, 16 | 5, 25 |
| Cold readers | **32, 156** | **41**, 83 | **54, 108** | **54, 140** |
| Filtered groups | 6, 28 | 14, 33 | 9, 44 | 9, 37 |
| Split burst | **56, 177** | **36**, 96 | **36**, 88 | **45, 109** |
| Lagging readers | **21**, 67 | 11, 55 | 14, 51 | 14, 79 |
| Large events | **25, 196** | **34**, 98 | 19, 47 | **22**, 50 |
| Short-lived streams | 10, 25 | 11, 47 | 10, 25 | 15, 74 |
| Reconnects | 10, 94 | 9, 25 | 7, 25 | 14, 54 |

**Nothing above helped beside cold readers.** They read as fast as they are served, so a cheaper read leaves no core free. The generator's own lag had a p99 of
8 to 19 ms, and every one of its worst appends waited in the run queue. The ramp of fetches showed no gain and slows a node's first cold reads, so it was
removed after these runs. A lower priority for the readers' process would probably help, but would also lighten the disturbance. The phase needs a run with the
readers on another machine.

## The burst on a quiet machine

`--phases split_burst` had a steady p99 of 49 ms and a longest wait of 120 ms, and 34 and 111 ms with journals on tmpfs. So the disk, which the slowest stage
of an earlier run had suggested, was not the main cause. The outliers were busy container loops.

| Finding | Evidence | Change |
| --- | --- | --- |
| The gate forgot a resumed connection before it was read, and expected one request where a read has several | A log of each interval: 3 to 7 times the window uncommitted, and the steady stream paused too | A turn counts until its connection is read or polled. Mostly 1 to 2 times the window afterwards |
| The window still grew until the loop used 95% of a core | The same log | It shrinks above 80%, and down to 64 KiB |
| The balancer moved the largest segments, which were the steady stream's | Client stalls of 100 ms just as further containers took load | The stream with the newest segment moves first |
| Hundreds of activations arrived at once | Iterations of 41 ms, with `ActivateSegment` as the longest step | Epochs are 0.5 ms apart for each successor, and activations 0.25 ms |
| A replica that fell behind touched new huge pages, and fell further behind | Steps of 13 to 25 ms in `AppendEntry`. That they are page faults is inferred; none was seen in the next run | Another thread keeps four buffers mapped |
| Idle loops logged `loop=blocked` for 50 ms | Netty runs some timers outside our iteration, and the following wait counted as their step | The iteration ends before the wait |

The changes were not measured apart. Three consecutive runs at `7da97270`, and one with stricter constants; times are in milliseconds:

| Seed | Steady p99 | Longest wait | Dispatch p99 | Upload (MB/s) | CPU steal (s) |
| --- | --- | --- | --- | --- | --- |
| 1660626418 | **29.3** | 66 | **29.4** | 491 | 74 |
| 1049819361 | **33.3** | 82 | **34.6** | 335 | 32 |
| 931112619 | **27.5** | 61 | **25.1** | 319 | 1 |
| 1370010528, with 0.5 ms of tolerated delay instead of 3, and 60% of a core instead of 80% | 17.9 | 48 | 16.1 | 256 | 2 |

**The longest wait now holds, and the p99 misses.** The stricter constants held in their one run, but were not adopted. The gate cannot tell an upload from a steady
stream that fell behind before it had a rate, and such a stream never catches up if its load needs more than those limits allow. Applying them only to a stream
that has never run without a pause, and relaxing them over time, was not tried.

## Turns

Three phases were added: `paced_groups`, `backlogs` and `key_flood`. The gate did not hold with thousands of connections, for four reasons.

| Defect | Change |
| --- | --- |
| A connection was resumed after 1 s whatever the window, to prevent its client's timeout. With a longer queue, nothing was limited | `TurnQueue` repeats the connection's last result instead, while the container commits |
| All connections that the container's limit had paused resumed in one iteration | Rounds of 1 MiB, one for each iteration, in which streams alternate |
| A request was large by its packed bytes, so the 32 KiB of a JSON writer never were | Plain bytes count |
| A new connection brought 128 KiB before the gate could see it: 720 MB for 5,625 writers | One request until the first result, and 8 starts every 0.5 ms |

The same changes end [the collapse after a failover](bugs/failover-resend-collapse.md). These were considered and not built:

- **Holding all requests that were read.** 10,000 connections would hold 1.3 GB.
- **A window from the container, divided by its connections.** Each of 4,000 would get one event, and all would be readable in every iteration.
- **Short reads in the transport once an iteration is full.** It needs no admission, but knows no streams, and would be written again for TLS and the simulator.

Large requests also take turns while new connections wait for their start. Otherwise the started ones fill each iteration, and an iteration starts only 8 more.

Connections that are open and idle, and then all send at once, are still read once before they take turns.

## Reader groups

All groups of a stream share one container's loop. A profile of `paced_groups` had 1.3 s of 6 s in encoding responses, in steps of up to 150 ms. The suspect had been the planner,
which took 0.5 s. Each member of a bounded group polled the whole group's snapshot, and all snapshots that had waited for one commit were encoded together.

- A member requests no snapshot while one of its own segments is before the end.
- Group messages, their results, each group's tick, and requests for the tails of over 64 segments run in a `TimeSlicedQueue`, on at most half of the loop. A connection has one
  message in it, and is not read meanwhile. One step still takes time for each segment of a group.

## Runs with these changes

Single runs of 8 s for each phase on a quiet 32-core machine. Each cell has the p99 and the longest wait in ms, of the steady stream and then of dispatch. The seeds differ,
and so do the sizes. The second run also gave the steady writers 8 threads instead of 2: over 12 containers nearly every event is a request, which two threads could not send.
So the steady stream's gain is partly the generator's. Dispatch has its own client.

| Phase | `2988bab8` with the phases, seed 510515712 | `df3d0888`, seed 58370638 |
| --- | --- | --- |
| Cold readers | **90, 177**; 18, 40 (143 readers) | 20, 74; 12, 21 (70 readers) |
| Paced groups | **78, 417**; 10, 22 (154 members, 2,319 segments) | 16, 92; 8, 24 (168 members, 3,557 segments) |
| Split burst | **140, 503; 69, 105** | **39, 132; 33**, 48 (540 MB/s) |
| Large events | | 9, 30; 10, 19 |
| Backlogs | **191, 471; 94, 152** (5,625 writers) | **74, 185; 140, 210** (3,903 writers, 660 MB/s) |
| Key flood | 15, 46; 9, 15 | |

Both remaining misses were in the stage `sync`: with three replicas, the one disk wrote 1.6 to 2 GB/s, which is its limit. The surge window should have prevented that. Reading it showed three defects:

- A container that was idle measured its base latency during the surge, and so tolerated the surge's own delay. It now starts from its node's latest, and no base rises quickly while any container of the node limits a stream.
- The guaranteed 32 MiB/s applied to each container, which is 400 MB/s for twelve. It now applies to a node.
- A paused connection was expected to send as much as before its pause, 32 KiB, but had a window of 128 KiB.

**These three changes were not measured on real processes.** In the second run no paced group completed a replay within its 8 s, against 11 replays on fewer segments in the first. The time slices may be why.

## Where dispatch waits

The table's `stage` is the steady stream's, and had pointed at the disk. A prototype logged each disk write, sync, commit, window interval, dispatch request and loop iteration of over 4 ms.
This is `57f6ba49` with seed 5, on 22 cores of a machine whose others ran builds. Stages are the means of the requests above 15 ms.

| Phase | Dispatch p99, ms | Container, replica, sync, result | Cause |
| --- | --- | --- | --- |
| Split burst | 26 | 6, 4, 6, 4 | Two thirds of them fell in the 1.25 s of most splits: container iterations of up to 39 ms, and threads without a core |
| Large events | 18 | 8, 0, 7, 2 | An event of 5.4 MB takes 4 to 5 ms in one step, and then its three copies take the one disk |
| Reconnects | 56 | 11, 11, 2, 14 | Steps that block for 19 to 33 ms, and iterations of 10 to 38 ms that take over or close hundreds of sockets |
| Backlogs | 36 | 4, 2, 18, 3 | In the first 0.75 s, syncs of up to 50 ms: requests that were read before the gate could pause their connections |
| Cold readers, in a later run | 18 | 5, 7, 3, 7 | No stage stands out, and the generator lagged by 9 ms |

**The device was not the cause.** At 1.9 GB/s a write had a p99 of 3 to 7 ms, so neither preallocation nor a priority inside the journal was built. Dispatch shares its container's log with the
bulk load, and a log commits in order.

| Change | Evidence |
| --- | --- |
| A node grows its descriptor table at its start | The blocked steps were flushes, which call `dup`, and only in the first wave. That Linux was doubling the table is inferred. The next run had none of them in a flush, but one of 27 ms elsewhere |
| An iteration takes over at most 16 sockets | By itself, dispatch stayed at 56 ms: the closures then took iterations of up to 56 ms |
| It also counts closures, for which accepted sockets allow a half closure. A reset still closes at once | See the runs below |
| A large request of a stream at twice its limit is held until its connection's turn, within the container's 16 MiB | Resumed connections with nothing to send had later sent together: 5 to 10 MB uncommitted, with windows of 0.1 MB. In `ConnectionSurgeTest`, the longest wait fell from 229 to 30 ms, and the upload from 180 to 127 MB/s |

Each cell has the p99 and the longest wait in ms, of dispatch and then of the steady stream. The changes were not timed apart on processes. "Suspension" and "strict" are explained below.

| Machine, seed | Version | Split burst | Reconnects | Backlogs |
| --- | --- | --- | --- | --- |
| Quiet, 17 | Before | **22**, 37; **29, 106** (318 MB/s) | **42**, 67; 13, 70 | 15, 20; **20.1**, 77 (387 MB/s) |
| | With suspension | **21**, 36; **21**, 48 (347) | 9, 27; 9, 29 | 18, 38; 17, 47 (387) |
| | And strict | 18, 41; 19, 44 (272) | 12, 28; 9, 31 | 13, 26; 18, **815** (280) |
| Quiet, 5 | Before, with 10 s of steal | **29**, 59; **33, 144** (292) | 11, 33; **43, 122** | **38**, 79; **44, 203** (370) |
| | With suspension | **23**, 38; **24**, 49 (378) | **45, 153**; 12, **182** | **207, 301**; 19, 88 (379) |
| | And strict, with 13 s of steal | **28**, 50; **36, 105** (212) | **22**, 98; 14, **202** | 17, 35; **30, 598** (300) |
| 22 cores, 5 | Before | **26**, 64; **31**, 74 (369) | **56**, 98; **42, 113** | **36**, 61; **40**, 91 (442) |
| | With suspension, and strict | 18, 34; **63, 246** (331) | 14, 54; 13, 75 | 14, 39; **26, 324** (279) |
| | As adopted† | **24**, 76; **28**, 82 (422) | **193, 274; 185, 305** | 16, 30; 19.8, 80 (362) |

† Single writes of 4 KiB took up to 111 ms in this run, probably because other programs used the disk. Two such stalls decide its reconnects. Dispatch had 32 ms beside cold readers, and 19 beside large events.

**A failure: suspension.** No connection started while a window of first requests was uncommitted. That ended the long syncs, but a writer whose segment the balancer had just moved probably waited
behind the surge's connections: the longest waits were in `client_queue`, for up to 0.8 s. It was removed.

**Not adopted: a strict start.** The tolerated delay began at 0.5 ms and the CPU limit at 55%, and both rose to their usual values in 8 s. It is the only variant in which dispatch held the split burst, at 22 to 28% less
throughput with seed 17. With only the lower delay, the upload of `ConnectionSurgeTest` fell below half of the disk's rate. The lower CPU limit would also hold back a stream that starts at its full rate, since a loaded loop uses about 70% at any rate.

## A container of its own for dispatch

`fa62c762` reserved one container for the load of high-priority streams, and `0658b77e` removed it. These are alternating runs on a quiet 32-core machine, against `e3435d2c`, with seeds 5, 17 and 29.
Each cell has the p99 in ms. The first run without it lost 0.2 cores to steal.

| Phase | Dispatch, shared | Dispatch, separate | Steady, shared | Steady, separate |
| --- | --- | --- | --- | --- |
| Cold readers | 17, 12, 14 | 16, 16, 14 | 28, 15, 18 | 18, 19, 14 |
| Split burst | 29, 20.5, 25 | 27, 33, 47 | 32, 28, 30 | 27, 40, 38 |
| Large events | 41, 15, 10 | 11, 16, 10 | 29, 9, 9 | 10, 11, 9 |
| Reconnects | 19.7, 9, 8 | 15, 6, 9 | 14, 6, 7 | 10, 7, 8 |
| Backlogs | 155, 13, 18 | 52, 72, 58 | 85, 18, 22 | 55, 113, 119 |

**The guess that the shared log was the obstacle was wrong.** Separation gained nothing in the three light phases, and made both streams worse beside the two uploads. The stages of dispatch were not traced.
The probable cause is that a container restrains a surge only for streams in that container, while all logs share the replicas' loops and the one disk. A restraint for the whole node would have to come first.

## Open

- A container starts new connections in arrival order. A moved segment's writers can wait behind thousands, which probably explains the waits of 100 to 200 ms among reconnects.
- **Events of several MB are not fragmented.** The gate admits one at a time to a container, but each still occupies its log and the replicas in one piece. Their outliers are loop steps of 5 to 30 ms, and syncs of up to 34 ms.
- A surge inside a stream that has a steady rate keeps that stream's limit, 40 ms of its rate ([fleet.md](fleet.md) has the reason).
- Writers that share a connection share its pauses. Appends through `AppendToPartitions` do not pass the gate.
