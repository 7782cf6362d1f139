# Retention, lineage marks and restore

## Who decides

| Option | Outcome |
| --- | --- |
| Each container expires by its own clock | No controller traffic, but containers drop different cuts, so a reader from the start fails at a successor, and one wrong clock deletes data. Rejected without building it |
| A cut of (segment, offset) for each truncation | Needs a read of the slice that straddles the time, in every segment. Rejected |
| The controller commits one time for each stream | Chosen. A time is a cut, because append time never decreases along a lineage. Readers already filter by time |

A time is only safe if no later event is stamped before it. Each poll therefore makes the previous poll's cluster time a logged
lower bound in every container, and a stream is truncated only below the bounds that its containers have confirmed.

The first median covered only the stores that owned containers, and took each one's latest container clock. Two fast clocks of
five then decided once two other stores were down, and a single failover undid the limit on forward jumps (`RetentionClockTest`).

Size samples in the controller were the first idea for size limits. They cannot trim a stream that gets its limit later, or a
burst between two samples. Containers keep a histogram of at most 64 intervals for each stream instead.

## Lineage

The controller never held old lineage: sealed segments name their successors. What grew was the seek, which walked every epoch
from the first. A page tree in the controller would have needed an object store there. A mark is one object whose key sorts from
new to old, so the bucket's listing is the index: one LIST and one GET. A mark is only a shortcut, so losing one costs time only.

Removing a segment makes "not found" ambiguous: not created yet, or gone. Segment ids are allocated in order, so one number for
each container decides it. The controller sends it only after all earlier activations have finished.

Simulator seed 140 of the first 200 found a mark whose upload finished after its stream's marks had been deleted. Containers
collect only their own prefixes, so the leader now lists `lineage/` and deletes the marks of streams that it knows to be deleted.

## Restore

Manifests are written at different times. Cutting all streams at the least of those times would need offsets inside slices.
The restore instead walks each lineage, and passes an operation only if all its parents are sealed and tiered and all its
successors exist. The result is a layout that the stream really had, and an ordinary scaling operation continues it.

Found while writing it:

- A node whose view predates the restore still runs empty containers, to which every object is an orphan. The bucket opens
  only for a container with a restored epoch. Testing the node's view was not enough: an empty container's deletion passed if
  the restore finished while it read the owner (`BucketGuardTest`).
- A segment that lost all its events also lost its inherited append time. The next mark could then claim time 1, so that a seek
  skipped the restored ancestors, and a truncation removed them. Such a segment now keeps its last append time.
- The first restored stream's truncation raised the containers' "created below" id, after which a successor that was merely
  newer than a manifest looked deleted, and its stream would have been dropped. The walk uses the id from the manifest,
  and only for segments of that id's generation: a second restore can meet manifests from before and after the first.
- Marks have no epoch in their names, so those after the restored cut are deleted, and their uploads read the owner again.
- With manifests every 30 s, a restore right after `stream flush` lost flushed events. A flush now writes them.
- `cluster start` on a foreign bucket succeeded, because the first owner check failed while the emulator was starting, and the
  next came 5 s later. Containers now report ready only after that check, or after 10 s of outage.

## A restore deleted streams with a missing start segment

The walk began at the latest start in any manifest, and took a missing start segment for a deletion. It is also what a manifest
looks like that is older than the segment. The stream was then dropped with all its objects. The rule now is that only proof drops
a stream: a deletion record, or a segment id below the container's "created below" bound. The same assumption, that manifests agree,
had these cases:

| Case | Change |
| --- | --- |
| A start segment is newer than its manifest | It is recreated empty, in a new container if need be |
| Only some manifests have the stream's creation | Every container gets a layout of the first segments, so this is the same case |
| A failover between a truncation's three records left removed segments without the new start | One record |
| A new container had a chunk but no manifest yet, and the restore refused the bucket | The first upload waits for a manifest |
| A repeated restore reported the manifests' time for streams that were complete only to an earlier one | That time is logged before the stream is added |

That layout was at first complete, so a creation sent and logged segments times containers. Sending it to only a few containers would have made the
restore depend on their manifests. `PartialLayouts` gives each container its own segments, their neighbours and one segment of every container: at most
2 S + C² in all. A segment that no manifest names has no restorable event, so its neighbour can take its range. A truncation still sends its
whole start to each container, because starts of different times cannot be merged.

Delaying each truncation until all manifests have the new segments would have made `truncate` depend on the object store, and would
not have covered creation. `RestoreTest` replaces simulated clusters of three to five nodes three times in a row, and interrupts the
restores; `-Dtierstream.restoreSeeds=N` runs more seeds. Its two regression cases fail when the old rule is put back.

A restored reader group could be ahead of the restored events, and a Kafka group then silently skipped the records that reused its
offsets. Groups now move back to the frontier. A Kafka commit stores its generation, and is limited when it is fetched; leaving a gap
in the offsets instead would have made every consumer's lag meaningless.

## A restore revived deleted events

A deletion or truncation reached the bucket with the next periodic manifests, and a restore before those undid it. The client now waits for the
manifests. Waiting in the controller's phase instead would have blocked the reuse of a name during an outage of the object store.

## Expired events were readable until they were dropped

Only readers from `start` applied the start time. A cut or a group position got expired events from the journal, from slices that awaited the next
catalog pass, and for ever from the slice that straddles the start. Containers now refuse blocks and whole slices. They cannot decide the
straddling slice without reading it, so they send the start time with it, and the reader checks its first event.

## Drained stores stopped the clock

Seeds 13101 and 75549 at 5e4434f drained four of seven stores and switched three off. Those counted as down, so no majority of clocks
answered, and a truncation waited for ever. Drained stores no longer count.

## Journal growth in the soak test

Journal files grew from 554 to 705 MB in 36 minutes. It is a high-water mark: files are never deleted, and each kill is another chance
for a new peak. In 8 minutes at 5,000 events/s with 12 kills, the files of four nodes grew from 514 to 906 MB, while the fullest
replica used between 98 and 150 MB, without a trend.
