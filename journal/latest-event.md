# The latest event of a key

## The problem

Dispatch asks where a truck is. Reading a key from the start costs three GETs for each slice of its history, and a truck that has been silent for months has its last
event in a sealed segment that no current one names. Appends and tiering had no CPU to spare, and data of earlier releases has no index of keys.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| A service that reads the stream and keeps a map | Decodes every value on one node, and starts by reading the whole history |
| Search backwards through the slices | No state, but an absent or silent key reads every slice, at each lookup |
| A map for each segment, which successors inherit | The first plan. Segments do not name their parents, so old data needs a walk of the whole lineage. Maps travel between containers at every split, and need objects with their own fencing and collection |
| Keys recorded by tiering, for all streams | Cheap for 40,000 keys, but a cost for each event with unique keys, and old data still needs a second mechanism |
| One map for each stream and container, built on demand | Chosen |

Along a key, append time, segment id and offset never decrease. So the latest event is the maximum of the containers' answers, in any order and with repeats, and a layout
already lists every container that has held the stream. No lineage is needed, and a split copies nothing. The price is that a silent key asks all those containers.

## The two parts

The tiered part is entries of the container's B+ tree, which already has bounded memory, fencing, manifests and collection. A pass reads only the offset, key and time columns,
and commits keys together with each segment's progress. An entry can refer only to slices of the same tree, so a restore invalidates it only by discarding its segment.
The index then starts again, because the event that the discarded one had replaced is unknown.

The recent part follows the log from the first untiered entry. It copies records as they are, still packed, so a key stays in memory after its entry is evicted.

| Where the log is scanned | Outcome |
| --- | --- |
| On the container's loop | Takes time from appends. Not built |
| On the tiering workers | They have a low priority, and encode a window for hundreds of milliseconds. Not built |
| On one more loop of the node | Chosen |

A table at its size limit gives up the end of its key range instead of evicting keys, so that the absence of a key still has a meaning.

A lookup confirms the ownership while it scans. Other queries first wait for the commit of all pending entries, which this one need not, since it reads only committed ones.

Not built: updating the index from the table, which would save its GETs while lookups continue. The table's last event of a key can be untiered, and a restore would lose it.

## Measurements

The [figures](../docs/latest.md#speed) miss the p99 of 10 ms from 600,000 events/s on, and lookups in use are not free. At that rate the thread `latest` took 0.4 to 0.6 cores,
the containers 0.45 to 0.7 more, tiering's workers 0.3 more for the key index, and the object store's threads 0.25 more. The measured seconds began 9 s after the first lookup, so they include
compilation, and can include the first pass of the index. At 1,500,000 the generator's own lag had a p99 of 142 ms. A stream without lookups was not compared with the previous commit.

A cached silent key, whose stream has no load, has nearly the same p99 as an active one. So the tail is in what both share: the scan of the new entries, and the confirmation of the
ownership. Those were not timed separately. The 3.6 s of one run were not explained. The likely cause is a key without an untiered event, which waits for the first pass of its container's index.

Untried: an ownership lease in place of the confirmation, skipping the scan for a stream without new events, and updating the index from the table.

## Checks

`LatestActor` runs in 40% of the simulator's streams, and its results are compared with the final read. `LatestEventTest` compares lookups with a scan through truncations, restarts, restores and tables that
overflow, and `FormatSampleTest` does so on the data of every release. All four planted bugs were found: no wait for the index (20 of 200 seeds),
no successors in an answer (37), no confirmation of the ownership (1), and no rebuilding after a restore (`LatestEventTest`).

`LatestEventTest` also fills one container's index with 1,000,000 keys. The index refused updates of its own keys at exactly that count, although the manual says beyond it; no answer was wrong.
The count is checked before each read of slices, so the batch that exceeds it is still indexed, and lookups fail from the next tiered slice on. The first version of the test measured nothing, because the load split the stream.
