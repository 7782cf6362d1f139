# The writer's slabs, credits and window

## Problem

The writer's queues, requests and results cost 4 µs an event, and a run that fell behind did not recover. A profile of a backlog showed why:

- **The window did not follow the load.** A request shrank to 32 KiB whenever a container made it wait 5 ms, and four were in flight. Every connection so had 128 events
  in flight, whether it carried 3,000 or 56,000 events/s. The busiest fell behind, filled its writer's buffer, and blocked a thread that served other writers too.
- **A backlog lost its packing.** A writer packed at most 100 MB/s, and a new dictionary made its loop unpack every waiting value. Those requests were then compressed as a whole.
- **Each event was two objects**, which a backlog kept alive. The collector of the generator took more CPU than its readers' loops.

## Slabs

The appending thread packs a value into an array of its own, and copies the record into a slab of 32 KiB under the writer's lock. A slab keeps its event objects when it is reused,
so the segment queues, and with them the rules of exactly once, did not change. A slab has one dictionary, and a request sets the dictionary of its events, also an older one.

| Option | Outcome |
| --- | --- |
| Encode straight into each container's request | Not built. A refusal or split would need a second path, and a backlog would remain batches of one event |
| A slab for each container | Not built. The caller would route every event, and one blocked segment would still pin its container's slabs |
| One queue of slabs, whose oldest is evicted beyond twice the pending bytes | **Kept.** An evicted event gets an array of its own |
| A slab for every writer | Rejected by arithmetic: 40,000 writers would hold 1.7 GB. One takes a slab from 8 KiB of pending events, and returns it when idle |

One thread appended 240,000 events/s of 190 bytes to 8 writers with 500 segments, on one loop, against a sink with three containers. Rounds were 8 ms, and the machine was quiet. Each range is three phases of one run.

| | Caller, ns an event | Loop, ns an event | Allocated bytes an event |
| --- | --- | --- | --- |
| An object and an array each (`dbdaa9ed`) | 314-415 | 911-1,021 | 343 |
| Slabs | 485-583 | 957-1,132 | 10, all for requests |

**Slabs removed the allocation and saved no CPU.** The caller is slower, perhaps because it writes lines that the loop's core has read; that was not established.
The guess that cache misses on event objects were the main cost was wrong: **requests and wake-ups are**. In `bench ingest`, the loops took 5.2 µs an event at 600,000/s with
rounds of 2.8 ms, 3.1 µs with rounds of 5.7 ms, and about 1.5 µs in a backlog. Three loops instead of eight took 3.2 µs at the same rounds.

## Credits

The first quarter of the buffer is shared, so that the usual append does no routing on the caller's thread ([it does now](writer-backlog.md)). Beyond it, a container may hold four times the free space.
One stalled container so leaves 15%, and ten leave 2%. Equal shares were rejected, because a hot key needs most of the buffer.
Credits from the server were not needed: what a slow container lacks shows in its results.

## Window

A connection may have in flight what it delivered within 25 ms and two round trips without the wait at the container, from 128 KiB to 4 MiB ([now 16](writer-backlog.md)), and a request is a quarter of that. A first version counted every
delivery in full. One late result for the whole window then renewed it, so it never shrank; a late delivery now counts by the square of its timeliness.
Allowing 12 unpaced requests instead of 4 failed a simulated noisy network with 1.09 s against a limit of 1 s.

**A second version starved connections again.** Its round trip was the connection's minimum, so any lasting delay shrank the window. A generator with CPU steal read its results 50 to 190 ms late
while its containers made requests wait 5 ms, and events waited 6 s in the writer. On one machine at 1,800,000/s, the p99 of that wait was 5.7 s. Now only the wait that the container reports counts.

**Wrong guess.** Four simulated surges failed after this change, and four variants of the window did not help. The old window failed alike: the cause was a change to the journal's sync mark.

## `direct-writers` and TLS

One run each, on a quiet 32-core machine, with telemetry.

| Load | p50, p99 ms | Server, generator cores | Limit |
| --- | --- | --- | --- |
| 400,000/s from 15,000 connections | 15, 140 | 12.9, 11.9 | The client's loop and the container each take 20 µs an event, of which 10 are `send`, `recv` and `epoll` |
| 1,200,000/s with TLS and tokens | 20, 317 | 14.2, 11.1 | 26 of 32 hardware threads are busy. No plain run at that rate was made beside it |

At 500,000/s, the socket calls of both ends alone would take 10 cores. 40,000 connections were not run.
