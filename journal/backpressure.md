# Backpressure from a slow object store

## Problem

Appends were refused at fixed levels of free journal space, and nothing delayed them before that. A refused writer sends one small
probe, and after its acknowledgement up to 4 MiB on each connection. Under a bandwidth cap that alternates between silence and bursts that
are mostly refused, on the threads that also serve the high-priority stream.

## Options

| Option | Verdict |
| --- | --- |
| Stop reading the connection | Not built. Streams of all priorities share a connection, and a silent owner looks failed |
| Hold batches or their results in the server | Not built. Results are cumulative, so it delays the same streams, and it needs memory |
| Accept the batch, and tell its writer to delay that segment (`BatchPaced`) | Built. It resends nothing, and a client that ignores it is refused once it is 1 s ahead |

## Runs

`bench slow-object-store --rate 50000 --duration 10s --warmup 10s`, with a node killed during the outage; a 732 MiB journal, 16 cores of
a shared machine, one run each. The dispatch p99 with latency alone was 8, 9 and 20 ms, so only large differences mean anything.

| Version | Segments after the outage | Dispatch p99 in recovery | Recovery |
| --- | --- | --- | --- |
| 1. Paced only while space is short, 4 KiB batches | 242, from 24 | 391 ms | 5 s, at up to 391,000 events/s |
| 2. Paced until caught up, adaptive batches, no splits while paced | 36 | 72 ms in the first seconds, then 9 | Not within 60 s; stopped |
| 3. As 2, and the rate may outgrow the container's share | 53 | 98 ms | 13 s |

- **Wrong guess: pacing can end when space returns.** Every writer then sent its backlog at once. The scaling policy took that for load.
- **Wrong guess: a rate from the container's equal share of free space is enough to catch up.** 26 segments on 12 containers put twice the
  mean on some. Their rate stayed near their offered load, and the blocked writers held back all others.
- **The catch-up limit first grew by 10% a second, also in the pauses of a cap.** At 100,000 events/s without a failover, writers then caught
  up at 450,000/s, and the dispatch p99 rose from 25 to 86 ms. It now grows by 3%, and starts again whenever space is short, which gave 223,000/s and 21 ms.
- A container that has just failed over knows no earlier rate, so only the ramp of 50% a second limits its catch-up. That, and the
  restarted node's cold code, are in the 98 ms; they were not separated.
- **The first outage phase was not an outage.** It lifted the cap and failed only new requests, so the uploads in progress completed.
- **The rate under a cap is a sawtooth**, 5,500 to 81,000 events/s around a cap of 25,000 in run 3. Parallel uploads share the cap and finish
  together, and a journal file is free only when every container has tiered past it. Fewer parallel uploads would smooth it, but could
  not tell a cap from high latency, where they would cause the throttling.

## Writers that never caught up

With a 128 MiB journal and 16 MB/s, the `recovery` phase often did not end: in two runs of the test suite, and within 60 s on slower machines.

- **Wrong guess: the machine was only oversubscribed.** The paced rate had settled at about the offered load.
- The earlier rate was that of the last whole 4 s, so a load that began just before pacing got the floor of 4 MB/s. It is now a decaying
  peak of 500 ms intervals. By itself, that ended the phase in 21 s with 3 containers, but not within 85 s with 12.
- Every brief shortage reset the ramp to the container's equal share. The ramp now shrinks during a shortage as fast as it grows after it.
  With both, 15 of 15 runs on 2 and 4 cores finished, in 76 to 109 s in all.

## A catch-up that a slow stream interrupted

With the same 128 MiB and 16 MB/s, the `recovery` phase later grew from 34 s to 90 s, and to 110 and 113 s on a busy machine, at 1.4 times the offered rate.

A log of the pacer showed a cycle of 2.3 s. The dispatch stream's window stays open, and pins every file. Replicas asked for truncation once half of the journal was used,
and tiering that window then took about a second: a PUT, the fence's PUT and a commit. At 40 MB/s, the 17 MB down to the pacing level last only 0.4 s. The rate then fell from 40 MB/s
to 0.7 MB/s, which is one container's equal share of the remaining space, and writers waited out their delays while the space had already returned.

The segment target's rise from 4 to 16 MB/s probably exposed this, by leaving the whole load in one container. The earlier build was not run again.

Acknowledged events/s in the first 15 s after an outage, in the simulator, at 2,000 offered. About 4 s of them are the ramp.

| Version | One segment | Eight segments |
| --- | --- | --- |
| Before | 2,905 | 4,205 |
| The paced rate follows the container's part of the used space (not adopted) | 2,937 | 4,072 |
| Earlier truncation: replicas add the last second's writes, up to a quarter of the capacity, to the space that they ask for | 3,792 | 3,900 |
| Both | 3,995 | 3,985 |

With syncs of up to 20 ms instead of 3, the earlier truncation raised one segment from 2,456 to 3,897, and two from 2,814 to 3,807. `CatchUpRateTest` has a quarter of this size, and went from 0.9 to 1.7 times its offered rate.

On processes that was not enough: where CPU is short, uploads take longer, and shortages of under 0.5 s still cost a second each. So the rate now also falls continuously, with the square of
the remaining part of the space between the pacing and refusal levels. That also shortens the slow end of a filling journal. Single runs without `--kill-node`, two at a time, at a load average of 75 to 150:

| Version | `outage_until_full` | `recovery` | Its tiering rate / offered rate |
| --- | --- | --- | --- |
| Before | 13 s | 43 s | 1.32 |
| Earlier truncation | 11 s | 25 s | 1.54 |
| Continuous rate | 5 s | 19 s | 1.36 |
| Both | 5 s | 16 s | 1.49 |

The last column includes about 5 s of uploads in backoff and of the ramp, which weigh more in a short phase. With only the earlier truncation, a run with `--kill-node` failed at a load average of 170:
the node took 58 s to return, and the larger backlog did not drain within 120 s.

**Wrong guesses:** the surge window, the turns of paused connections and the writer's larger window. Between the shortages the container accepted its full paced rate.

## A full journal

- **Reads.** The ownership check of a bounded read was an empty log entry, which a full journal refuses. A round trip on the append
  sessions proves the same: a fence closes the session before the replica answers the new owner, and majorities intersect.
- **Oversized batches.** Each container compared its batch with the space of the whole journal, so several could take it at once. Dividing
  the space would starve an 8 MiB event on a 128 MiB journal, and a replica that holds an entry back also blocks the checkpoint behind it.
  The batch now reserves its size through the existing reservation, and is admitted after a round trip has shown all reservations.
  This costs such a batch one refusal.

## Many streams

With 100,000 streams at 50,000 events/s, the estimate of the reservation visited every run of every window at each commit: 9.4 of the
container threads' 25.4 CPU seconds in a 12 s profile. It now bounds the slice count from each window's bytes.
That removed the cost, but not the latency: the append p99 was 64 ms before and 46 to 60 ms in each 5 s after it, on a machine on which
`ingest` had 18 to 22 ms. Each node paused for 14 to 43 ms about every 3 s in mixed collections, and a checkpoint is still encoded on the
container's thread. Their shares were not separated.

## The resulting rules

### Uploads

| Property | Value |
| --- | --- |
| Window size | `tiering.window-size`, or twice that after a window that compressed to under half. At most a quarter of the container's share of the journal (a third if doubled), and half of its upload memory |
| Upload memory | A quarter of `memory.budget`, or less with a large heap, divided among the node's containers. It counts windows from their loading until their last PUT |
| Parallel windows | Up to 32 for each container. They commit in log order |
| Connections | Up to 128 for each node and bucket |

A node sustains its upload memory divided by the time that a window takes. For 700 MB/s, the default 1 GiB allows about 1.3 s for
encoding, transfer and latency together. That rate is calculated, not measured. Raise `memory.budget` for a slower store.

### Backpressure

| Stream priority | Paced below | Refused below |
| --- | --- | --- |
| `low` | 50% free journal space | 35% |
| `normal` | 35% | 20% |
| `high` | 15% | 10% |
| Scaling, stream creation and flushes | | 7% |

The last 7% is for the records that let truncation advance. Each container tells its replicas how much its chunk commits and next
checkpoint need, and the levels rise by the sum, up to a third of the capacity.

- **Paced.** The container accepts a batch, and asks its writer to wait up to 1 s before the next one to that segment. The rate falls to the one that would use
  the space that remains above the refusal level in 4 s, so it follows what the object store accepts. Other streams on the same
  connection are not delayed. Kafka producers cannot be paced, and are refused above the same rate.
- **Refused.** The error is retryable, and the client retries it. Once the writer's buffer is full, `append` blocks.
- **Catching up.** When space returns, writers are held to twice their earlier rate, plus 3% each second, until their backlog is gone.
  Segments do not split meanwhile.

A batch that is larger than a container's share of the free space first reserves its size at the replicas, and is admitted on a retry.

With a full journal, untiered events stay readable and containers fail over. A read confirms the owner with a majority of the replicas,
which writes nothing. Only a follower with an end time must wait, if no later event has reached a container.
Cost gives the disk that an outage needs.

### `bench slow-object-store`

```
bin/tierstream bench slow-object-store --rate 100000 --duration 10s --warmup 14s --object-store-dir /dev/shm
```

The `ingest` load runs beside a high-priority dispatch stream of 1,000 events/s, on journals that hold 15 s of it. Writes take 300 ms
throughout. `phases` has a row for each of these, with the latencies of the events that were due in it:

| Phase | Object store | Ends |
| --- | --- | --- |
| `latency` | Only slow | After `--duration` |
| `cap_until_throttled`, `cap` | Capped at half of the load | When writers fall behind; then after `--duration` |
| `outage_until_full` | Down | When ingest has stopped. A bounded read then verifies the untiered dispatch events |
| `failover`, `node_return` | Down; only with `--kill-node` | When the survivors serve every container; when the node has its share again |
| `recovery` | Only slow | When the writers have caught up and the backlog is at most twice that of `latency`, or 2 s of the load |

`tiering_rate_per_offered_rate` in `recovery` is the rate at which the backlog drains. One run on the
common hardware, with seed 119566093, 3 s of CPU steal and no violation. It meets the targets: no throttling by latency
alone, a dispatch p99 of at most 20 ms, and a drain at 1.5 times the offered rate.

| Phase | Acknowledged events/s | Dispatch p99 | Tiering rate / offered rate |
| --- | --- | --- | --- |
| `latency` | 100,197, with a p99 of 6.6 ms | 5.5 ms | 0.95 |
| `cap_until_throttled` | 88,602 | 6.2 ms | 0.27 |
| `cap` | 46,178 | 9.2 ms | 0.57 |
| `outage_until_full` | 19,842 on average over 11 s | 4.0 ms | 0.04 |
| `recovery` | 217,522 | 16.5 ms | 2.6 |
