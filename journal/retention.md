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

## The resulting rules

### Retention

```
tierstream stream create fleet --retention 730d
tierstream stream update fleet --retention-size 50TB
tierstream stream truncate fleet --before 2027-01-01
tierstream stream delete fleet
```

Each stream has a *start time*, shown by `stream describe`. Events with an earlier append time have expired. Append time never
decreases along a lineage, so every key keeps a gap-free suffix.

| Cause | The start time becomes |
| --- | --- |
| `--retention D` | The time D ago, in steps of D/64, at most an hour. |
| `--retention-size S` | The latest time that leaves at least S bytes, counted as they were first tiered. It moves by whole windows, in steps that grow with S. |
| `stream truncate --before T` | T, which must have passed. |

With both limits, the first that is reached applies; 0 removes one. Only tiered events make a limit apply, and the start time
never moves back. The controller examines 1,000 streams a second, so 100,000 streams take 100 s for a pass.

An object is deleted once all its slices have expired: after up to four `catalog.interval`s and the `catalog.deletion-delay`,
about an hour by default. A chunk that several streams share stays until compaction has moved the others' slices.
`stored_bytes` falls with it, while `event_count` and `appended_bytes` count all events ever appended.

#### Readers and writers

| Situation | Result |
| --- | --- |
| A reader or new group starts at `start`, or at a time before the start time | It begins at the start time. |
| A reader, a saved cut or a group needs an expired event or segment | `DATA_EXPIRED`, never a gap. Read from `start` again, or run `group reset` to `start`. |
| The stream is deleted | Its writers, readers and group members fail with `STREAM_NOT_FOUND`. Its groups are deleted. |
| A new stream takes the name | It has another id and no groups. No client of the old stream reaches it. |

Containers drop events 5 s after a limit has moved the start time, so that a reader from `start` gets ahead of it. An open reader
learns of the new start after the events and slices that its containers have already sent. `truncate` and `delete` wait for every container
of the stream, and so does a `create` that reuses the name. The first two then wait for the containers' manifests, so while the object
store is down they take effect but end with `TIMEOUT`.

#### Clocks

Append times and retention use the *cluster time*. The controller keeps it with a monotonic clock, and follows the wall clocks of a
majority of the nodes while they are within 5 minutes of it. A store opens no container before it has learned that time, and stamps
with its own clock only while the two agree within 1 s.

| Situation | Append times | Retention by age | `cluster status` |
| --- | --- | --- | --- |
| A minority of the clocks is wrong | Correct | Continues | `clock_wrong` |
| Most clocks jump, or their nodes restart with wrong ones, by over 5 minutes | Continue without them | Suspended | `cluster_time_suspect` |
| All nodes were stopped for over 5 minutes | Follow the clocks of a majority that agree. Without those, follow the earliest clock that is at most 30 days after the last logged time, or else continue from that time | Does not count the downtime | `retention_delayed`, while that keeps events |

Correct the clocks, and the problem ends by itself. If they are right, as after a suspension of all machines, run
`tierstream cluster confirm-clocks`; it is refused if the caller's clock disagrees with them. A forward step of the cluster time never counts
towards an event's age, confirmed or not. So no event expires early, and one that precedes a step stays longer by at most the step.

If all nodes restart together with the same wrong clock, that cannot be told from downtime, and their events get wrong append times.
The first start of a cluster, also for a restore or after an upgrade from 0.1.0, takes the median of the clocks.

#### Lineage

The controller holds only the segments at a stream's start and its latest ones. Sealed segments are in their container's index,
in the bucket. Every 8 epochs the layout is stored as a *mark*. A seek by time finds its mark with one listing and one GET, and
walks only the epochs after it. When the start time passes a mark, the segments and marks before it are deleted.

### Restore

A new cluster can take over the bucket of one that has lost its journals and its controller.

1. Stop what remains of the old cluster.
2. Start a new, empty cluster on the same bucket with `restore.cluster-id` set to the old cluster's id. That id is in the last
   `owner/N` object, and in the error of a node that starts without the setting. The node count can differ.
3. Run `tierstream restore`. If it is interrupted, run it again. Create no streams until it has finished.

```
tierstream cluster start --dir new --object-store-dir old/objects --set restore.cluster-id=ID
tierstream restore
```

If a secured cluster had revoked its token 0, stores with that token's secrets refuse the bucket and exit. Before step 2, run
`security init` with `--new-admin-token`, and copy the nodes' directories again. The certificates stay valid.

It prints, for each stream, the time before which no event is missing. Each key gets a gap-free prefix of its events, which
can extend beyond that time. Containers write their manifests before their first chunk, every `catalog.interval`, and on a `flush`, `truncate` or `delete`, so a
restore loses the untiered events and at most that interval of tiered ones. It refuses a bucket in which it finds chunks without a manifest, or manifests without their owner record.

| | After a restore |
| --- | --- |
| Events, positions, settings, start time | As in the manifests. Nothing is copied. |
| Appends | Go to new segments, so a position from the old cluster never names a different event. Kafka offsets skip those of lost records. |
| Reader groups | As of their container's manifest, but at most at the end of the restored events, so that they skip no new event. Kafka groups skip none either. |
| Deduplication, tokens, manual split boundaries | Lost. A writer that resends stores its events again. |
| A segment that is newer than its container's manifest | Has no events. Later events of its keys are deleted, since they would follow a gap; all are after the reported time. |
| A stream that is newer than the manifests of all its first segments | Omitted. It was created after the reported time. |
| A deletion or truncation | Applies if its command had succeeded, or if any manifest has it. |

### The soak test

```
tierstream bench soak --duration 1h --nodes 4 --exclude-node 4 --json
```

It appends 10,000 events/s to a stream with 2 minutes of retention while the hot region moves, creates, truncates and deletes
small streams, and kills a random node about every 40 s. A tail reader verifies every event, and reads from `start` must return
exactly the unexpired ones. An excluded node is never killed, so a slow leak shows in its memory. Before each kill the test
takes a sample, and `growth_ratios` compares the last quarter of the samples with the second. At the end `orphan_count` must reach 0, and after all
streams are deleted, so must `object_count_after_deletion`.

| Sample field | Expected course |
| --- | --- |
| `live_heap_bytes`, `resident_bytes` | Flat |
| `fullest_journal_used_bytes`, `untiered_bytes` | Flat |
| `bucket_bytes`, `bucket_metadata_bytes`, `bucket_object_count` | Flat once the retention has passed |
| `journal_file_bytes` | A high-water mark, at most the sum of `journal.capacity`: files are reused and never deleted |
| `controller_file_bytes` | Rises between Raft snapshots, which come every 10,000 log entries |
