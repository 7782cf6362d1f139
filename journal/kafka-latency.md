# The slowest 1% of a Kafka producer's records in an ordered stream

## Problem

`bench ingest --payload telemetry --target tierstream-kafka --routing ordered --rate 600000` had a p99 of 67 ms in its worst window, on 10.8 of 32 cores.

## Where they wait

A prototype logged each produce request, the stages of each native request of over 14 ms, and the safepoints. A 32-core machine, journals on its disk, 30 s after a warm-up of 25 s, one run each.

| Variant | Steal, cores | p50, ms | p99 of most seconds, ms | Worst window, ms | Server cores | Remark pauses, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 1.7 | 11.8 | 18 to 30 | 66 | 11.9 | 34, 40, 37, 28 |
| Fetch responses 3 ms apart | 2.6 | 11.3 | 16 to 26 | 102 | 11.7 | 34, 39, 39 |
| The same, and `kafka.loop-count=12` | 0 | 8.3 | 13 to 19 | 30 | 10.8 | 28, 32 |

**Every measured second with a p99 above 40 ms had a remark pause of G1.** A batch spans the containers of all nodes, so each node's pause delays every producer, and the three nodes
reach their first marking cycle within seconds of each other. The produce path is not the cause: a batch of 300 records takes 0.6 ms of its loop, and at the 99th percentile 1.7.

| Wrong guess | Measurement |
| --- | --- |
| Connections are spread unevenly over the loops | Each of the 12 loops had one producer, and at most two consumers. The third row also had no steal, so it does not show that more loops help |
| Leases and checks are expensive | In a profile at 180,000 events/s, a produce request took 1.6 µs an event: 1.0 to pack and queue, 0.2 to convert, and 0.2 for its admission |
| Small fetch responses, one for each push, load the loops | Spacing them changed the loops from 4.86 to 4.83 cores. Not kept |
| Background priorities, as in [kill-stalls-many-kafka-producers](bugs/kill-stalls-many-kafka-producers.md) | No append waits for a worker unless a producer changes its node |

## Why this load fills the old generation

A node allocates 2.3 KB for each event, of which 1.0 is the decoded value for a consumer. So young collections are about 0.5 s apart, and the arrays that tiering holds while it encodes a window survive two of them.
Native loads collect too rarely for that.

To repeat this on 11 cores, the rate was 200,000 events/s and the young generation 80 MB. The table has the growth of a node's old regions.

| Build | Growth in six young collections, MB | Humongous regions, MB |
| --- | --- | --- |
| Before, two runs | About 11 | 27 to 74 |
| Fingerprints in a direct buffer until all are computed, their object in another, and the arrays of a slice sized by the window's blocks instead of its events | About 6 | 30 to 32 |

The changes were not timed apart, and have not run on 32 cores. They make marking cycles about half as frequent, and do not shorten the pause. Of the arrays that remain, those of `SliceInput` are the largest.

On 22 cores with tmpfs and default settings, one run of the new build at 420,000 events/s had a worst window of 9.9 ms on 8.7 server cores, and no marking cycle in its 55 s. The old build did not run beside it.
**The target is not shown to hold at 600,000 events/s:** a longer run still reaches the first cycle, on all nodes at about the same time.

## The remark pause

Class and code unloading took 21 of the 23 ms of one pause. In cycles that were forced under that load, six pauses took 23 to 34 ms, and six with `-XX:-ClassUnloadingWithConcurrentMark` 1.6 to 4.4 ms.
With that option, only a full collection frees compiled code and classes. A node that had freed nothing had 45 of 240 MB of code after 80 s, and was then adding 3 MB of code and 0.6 MB of classes
in 20 s. Longer runs were not measured.

## Not done

Fetch could decode each value straight into its response, which would halve the young collections. The merge and the cursors hold `Event`s with arrays, so all of them would change.
