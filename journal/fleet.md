# Scaling across machines

`bench fleet` on the machines of [`docs/fleet.md`](../docs/fleet.md), which has the current figures. Every row here is a single run.

## Whether 20 ms is possible there

| Servers | Events/s | p99 ms | Note |
| --- | --- | --- | --- |
| 24 with 2 cores | 240,000 | 207 | The node took 0.5 of 1.4 busy cores |
| 6 with 4 cores | 72,000 | 50 | |
| 6 with 4 cores | 30,000 | 31 | A bare TCP round trip had a p99 of 12 ms |

At a third of the planned rate for each server, two round trips alone exceed the target. More servers would not meet it.

An upload is a burst of 64 MB on the link that appends use. With each emulator capped at 30 MB/s, the p99 at 72,000 events/s was 48 ms, between
uncapped runs of 84 and 76. CPU steal was also lower in that run, so it decides nothing. Pacing uploads in the node was not built.

## Random replica placement

The first run on 120 servers held 2,000,000 events/s for 90 s and then fell behind. Random placement is even only on average: servers
received between 22 and 172 MB/s. The controller's leader, which also owned a container, had a mean commit time of 163 ms against a median of 14.

Owners now take their successors on a ring (5cf76e0). Six servers then received 44 to 48 MB/s, against 38 to 68. The ring stays even without
a dead node, and needs no load reports. Large runs now have voters of their own.

## A slow machine attracted load

On 24 servers at 400,000 events/s, three machines lost 1.0 to 1.6 cores to CPU steal, and keys stalled for 73 s. A saturated store accepts less
than it is offered, so it looked lightly loaded, and received the successors of further splits and moves.

Each load report now has a sample of the commit latency, and the controller lowers the capacity of an outlier (8e71a09). On the same
machines, two of the three dropped to half of the others' load. The p99 was 106 ms, and the longest stall 926 ms, at a kill. Their steal was lower
in that run, at most 0.8 cores. A store counts with its fastest container, so one idle container hides its congestion.

## A slow emulator

The second run on 120 servers fell behind for good after about 260 s. One of 30 two-core emulators was saturated, with 97 open uploads against about 3 on
the others. Uploads to it failed and were repeated, so it received 110 MB/s instead of 61. Windows commit in order, so journals filled and writers were paced.
That run was not combined, and so not verified.

The third run left out the slow emulator machines and had 34, 15 of them with four cores. The product was not changed for it: choosing the bucket by its
uploads in progress remains to be built.

## A null argument after zstd's native call

With telemetry, 4 of 16 generators failed within one second of each other: a parameter of `ZstdCompressCtx.compress` was null after the native
call, although the method had dereferenced it before. Only the JVM (25.0.3) can do that. The suspected cause is a scalar-replaced buffer that a deoptimization
did not restore. Two small programs did not reproduce it.

The buffers now escape to a field, and nodes run without `ReduceAllocationMerges`. After that, 0 of 20 generators failed, with the code change alone.
