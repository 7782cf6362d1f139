# The load generator at millions of events a second

The first generator read the clock twice, searched a cumulative table, drew 1 KB of random bytes and took a histogram lock
for each event, and parked whenever it was ahead. One tail reader checked everything on one thread, and the stream was kept
whole. None of that reaches 2 GB/s. The changes below landed together, so their separate gains were not measured.

| Cost | Change |
| --- | --- |
| A wake-up for nearly every event at middle rates | At most one per 200 µs and thread. The wait counts as latency, so it can only make a figure worse. |
| Clock and lag histogram | Once per burst of at most 64 events, with the lag of the first |
| Key draw | An alias table |
| Random bytes | One random number added to each word of a fixed block. A pool with random offsets was rejected: a compressor finds the repeats, and stored bytes are a reported figure. |
| Per-key counters shared cache lines between threads | Ordered by writer |
| Histograms grew with threads times seconds | Four per thread, merged into one per second |

At 2,000,000 events/s of 100 bytes, on shared cores, the generator's threads took 0.75 cores, the writer's `append`
included, and the checkers 0.67. The client library's loops took 3.9, so the library limits the generator's process.

Against a writer that acknowledges at once, four threads on shared cores held 5,000,000/s of 100 bytes at 467 ns an event, and
2,000,000/s of 1 KB at 871 ns; with the checker, 596 and 1,132 ns. Nothing was allocated, and the lag was 0.3 ms at p99. That is
several times the estimate. A profile put most of it on the lines that index per-key tables, which suggests cache misses.

The end of a run was first taken after flushing each writer in turn. For 15,000 writers that took 2 s, and understated the
rate. It is now the last acknowledgement.

## Bounded disk use

Replaying everything from object storage during the run would add a full cold read to the measured server CPU. So the tail
consumer is the complete check, a retention deletes what is behind it, and the final replay covers what is left.

## Shards

A shard's writers have keys in all regions, but a reader is cheap only for a contiguous range. So a shard reads other keys than
it writes, and cannot check counts alone. It saves its sent and received counts per key, and `combine` compares them.
Recomputing the other shards' schedules from the seed was rejected: every shard would do the draws of all.

## Threads and cache misses

A thread that wakes often costs more than its events. At 50,000/s, two loops for the writers took 0.9 cores where eight took 2.3, and the p99 was 5.9 instead of 6.4 ms in runs of nearby commits.
At 600,000/s, three loops and three generator threads saved 1.6 cores, but were two thirds busy, and the median rose by 0.6 ms. A run now has a loop and a generator thread for each 100,000 events/s.

The telemetry readings are 100 MB, so each event misses the cache on about 20 lines. A burst now draws its keys first, and loads their inputs in one loop. That moved the misses and gained
little: a thread took 2.0 µs an event in a backlog before and after, beside changes to the packing. Kafka's runs use the same generator.

A thread now buffers 128 latency samples before it takes its lock and records them, and the last acknowledgement's time comes from those samples. The callback's share of a writer's loop fell from about 0.12 to 0.09 µs
an event, with its clock reading. That is a saving of the generator, not of the product. Drawing a key without a branch gained nothing, and was reverted: it took 0.08 µs either way.
