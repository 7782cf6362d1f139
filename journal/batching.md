# Adaptive against fixed batching

## Problem

A request costs the server 10 to 20 µs and the client as much, so at 600,000 events/s a writer must collect events for some
milliseconds. At 50,000 events/s the same fixed 5 ms, and polls 500 µs apart on each of four hops, gave a p99 of 7.6 ms against a
target of 4.

## Method

`bench ingest` on tmpfs, on the 32-core machine. The prototype `ec5a568` rereads its parameters while it runs, so one cluster runs the
variants in turn, for 4 s each. Latencies are the median of a phase's seconds, and cores come from the threads' scheduler statistics,
without the JIT compiler. Phases of one run repeat to about 0.3 cores; separate runs differ by up to 15%. The first phases of a run are
still warming up. `transport.md` and `ingest-cpu.md` use the same method where they speak of phases.

## The signal

- **The writer's own rate** was rejected by arithmetic. The writer of the hottest key sends a node 1,600 events/s at 50,000/s in total,
  and an average writer sends 3,100 at 600,000/s. No threshold separates them well.
- **Feedback on the request rate** would let a single writer send 5,000 requests a second, and can oscillate. It was not built.
- **The container's event rate** does not depend on the delay, and is deterministic in the simulator. `BatchingLevel` turns it into a
  percentage, which each result carries. The client scales its own `maxBatchDelay` by it, so the server cannot impose a delay.

| 50,000 events/s, two containers a node | Poll interval | p50 ms | p99 ms | Server cores |
| --- | --- | --- | --- | --- |
| Fixed 5 ms | 500 µs | 4.0 | 7.1 | 4.1 |
| Fixed 5 ms | 200 µs | 3.7 | 6.7 | 4.2 |
| Adaptive | 500 µs | 1.7 | 4.4 | 4.5 |
| **Adaptive** | **200 µs** | 1.4, 1.4 | 3.3, 3.2 | 4.7, 4.3 |
| Adaptive | None | 1.0 | 3.3 | 6.5 |

With the default of four containers a node there is only one run, on a contended host, and it missed the target (`ingest-cpu.md`).

## Each change under load

At 600,000 events/s with two containers a node, unless a row says otherwise. "Client" is the generator's whole process.

| Change | Server cores | Client cores | Outcome |
| --- | --- | --- | --- |
| Take a writer's events just before its round | 8.8 to 8.8 | 7.1 to 7.0 | Kept: it gives the next row groups of events to work on |
| Prefetch records and queues in the client | | 7.0 to 6.2, with warm-up drift; 9.1 to 8.7 and 8.9 at 1,000,000 | Kept |
| Tail pushes 4 ms apart | 8.0 to 7.9 | 6.2 to 5.6 | Kept; the tail's p99 is then 3 ms above the appends' |
| Polls 500 instead of 200 µs apart | 8.9 to 8.6, 8.8 to 8.0 | 6.9 to 6.3, 6.8 to 6.0 | Kept for a loop above half a core |
| Requests 8 instead of 5 ms apart, at 850,000; six pairs | 0.1 to 0.6 fewer | 0.3 to 1.1 fewer | Kept near saturation: p50 +1.4 ms, p99 from 9 ms lower to 2 ms higher |
| Entries at least 2 ms apart | 7.5 to 7.3, 9.4 to 8.9, 9.0 to 8.8 | | Not kept: p99 +1.6 to +6 ms |
| A busy loop never blocks in `epoll`, so no sender wakes it | 7.9 to 7.5, 8.6 to 8.7, 8.0 to 8.4 | | Not kept: the first gain did not repeat |
| Without `queuesByInterval` | | 5.4 to 5.8, in a phase in which the server also rose by 4% | The array stays |

Tail pushes were measured at the full 4 ms. They now follow the level, which is 60% at that rate with four containers a node.

## Poll delays that follow the traffic

At 850,000 events/s, 40,000 reader wake-ups a second raised the p99. In phases of one run it was 34.2 ms; 26.1 with reader polls 2 ms apart; 25.9 with
writer polls 1 ms apart too; and 23.0 with container polls 1 ms apart too. At 600,000 on disk the gain in p99 was within the noise, and the client
took 0.9 cores less. More writer threads, pinning, `nice` and ZGC on the nodes gained nothing. A tenuring threshold of 1 cut a node's median pause
from 6.4-7.5 to 3.6-4.4 ms. Touching the generator's heap first cut its lag p99 from 4-16 to 1.3-1.8 ms, in three runs each.

## One policy

The writer's round was 5.8 ms of a median of 11.7, whatever the number of writers. `BatchPolicy` replaced the level, and returns each interval itself. A request costs a container about 10 µs
and the client about 25, wake-ups included. Each row is one run of `bench ingest` with telemetry on a quiet 32-core machine, for 10 s after 20. The last four had other parts' later changes too.

| Round | Events/s, nodes | Round's p50 ms | p50, p99 ms | Server cores | Writers' loops, cores | Loopback packets/s |
| --- | --- | --- | --- | --- | --- | --- |
| A level of 8 ms (`6aed3d82`) | 600,000, 3 | 5.7 | 7.3, 16.0 | 6.9 | 1.9 | 90,000 |
| By the root of connections times containers (`52eaa276`) | 600,000, 3 | 4.2 | 6.5, 15.8 | 6.8 | 2.2 | 121,000 |
| | 400,000, 3 | 3.7 | 5.8, 10.7 | 5.4 | 2.2 | 128,000 |
| | 400,000, 12 | 6.4 | 9.5, 28.7 | 13.8 | 3.7 | 286,000 |
| | 50,000, 3 | 0.4 | 3.5, 6.4 | 4.1 | 2.3 | 122,000 |
| By the root of connections times events, and in proportion to containers beyond three (`2a667fea`) | 600,000, 3 | 2.8 | 5.9, 13.4 | 7.8 | 3.1 | 213,000 |
| The same, with 3 loops and 3 generator threads instead of 8 and 8 | 600,000, 3 | 2.5 | 6.5, 15.1 | 6.7 | 1.9 | 180,000 |
| The same, with 2 loops | 50,000, 3 | 0.3 | 3.3, 5.9 | 3.8 | 0.9 | 125,000 |
| The same, with 8 loops | 400,000, 12 | 2.6 | 8.4, 36.9 | 13.3 | 4.1 | 336,000 |

From the first row to the sixth, the round halved and the median fell by 1.4 ms, for about two cores. What remains at 600,000/s is 1.4 ms of waiting for the round, 0.6 in the container, 0.8 to the replica, 1.4 for the sync and 1.2 for the result.

**A longer round does not make 12 nodes as cheap as three.** They took 2.5 times the server CPU with the first rule, and hardly less with the second. With rounds of 6.4 ms, the containers took 6.4 cores against 1.8, the journal 3.8 against 1.4,
and the compilers 1.1 against 0.4. Requests are only a part of that, and each longer round is paid in latency, so loading fewer containers has to do the rest.
The second rule still let requests grow with the root of the containers, because each one's event rate falls. The present one undoes that root; it was not measured by itself.

A relay that takes a writer's one request and divides it among the nodes was rejected by arithmetic: 12 nodes that forward every millisecond send 144,000 messages a second, which is more than
64 writers send to them directly in rounds of 6 ms, and every event would cross the network once more.
