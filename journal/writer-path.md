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

## Credits

The first quarter of the buffer is shared, so that the usual append does no routing on the caller's thread. Beyond it, a container may hold four times the free space.
One stalled container so leaves 15%, and ten leave 2%. Equal shares were rejected, because a hot key needs most of the buffer.
Credits from the server were not needed: what a slow container lacks shows in its results.

## Window

A connection may have in flight what it delivered within 25 ms and two round trips, from 128 KiB to 4 MiB, and a request is a quarter of that. A first version counted every
delivery in full. One late result for the whole window then renewed it, so it never shrank; a late delivery now counts by the square of its timeliness.
Allowing 12 unpaced requests instead of 4 failed a simulated noisy network with 1.09 s against a limit of 1 s. Horizons of 10 and 50 ms changed those scenarios by under 10%.

**Wrong guess.** Four simulated surges failed after this change, and four variants of the window did not help. The old window failed alike: the cause was a change to the journal's sync mark.
