# The chunk index in the bucket, and deletion

## Problem

Every slice and every sealed segment was in memory and in each checkpoint, at about 110 encoded bytes a slice. At 2,000 slices a
second that is 19 GB a day. Nothing was ever deleted from the bucket.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Shape | A tree for each segment: a root for each segment stays in memory, and an idle stream writes a page for one entry. A log-structured merge tree: a seek reads every run. | One copy-on-write tree for each container. Neighbouring idle streams share a leaf, and an update is one object. |
| Search by time | A second tree | Time ranges in page references. The same ranges find expired slices, and a window number finds those to compact. |
| Liveness of objects | A table in memory, which grows with history. Mark and sweep, which reads the whole index. | Reference counts as entries of the same tree. |
| Page checksum | In the parent's reference | In the page, plus a comparison of its keys and summary with the reference. |

An update changes the counts of packs, and storing those would change pages again. They are therefore kept in the log and applied
by the next update. The price is that a container that goes idle keeps the packs that its last update superseded.

A segment that has left memory must be told from one that does not exist yet, without the object store. The container keeps the
greatest archived id. An unknown id at or below it is refused as sealed, which is harmless for a segment whose creation is only
late, because the writer asks the controller and tries again. Scaling steps for such an id read the index.

## Wrong guesses

- The design said that an orphan has an older epoch. An upload that timed out can arrive after its retry was committed, compacted
  and deleted, all in one epoch. Collection covers the current epoch too.
- Compacting any 16 MiB of a stream's small slices looked sufficient. A shared chunk would then hold live and replaced slices of
  one stream, and SQL over the file list would read events twice. Compaction takes whole windows.
- The access check of a secured connection found a segment's stream in memory. For an archived segment it refused a token that was
  limited to one stream, and let any reader see the segment's tail. The segment is now present while its answer is sent.
- The simulator's truncation phase failed in 2 of 60 seeds: a paused former controller leader told a new reader the stream's old
  start, and the reader got `DATA_EXPIRED`. A stale layout had been safe only while nothing was deleted. The start of a stream is
  now read behind a barrier, unless the quorum is lost.

## Not done

A checkpoint still contains every stream of its container. Only its encoding is incremental (see [many-streams.md](many-streams.md)). Its share of the log is bounded by
writing one after eight times its size; a journal that must be truncated needs the idle streams written again in any case.

## Slow drops and reads in the simulator

About one seed in 15,000 made no progress for 40 s, always with two elements in a page. Serial page reads were the first guess,
and more read-ahead would have hidden the causes. A trace of page reads and updates showed:

| Seed and commit | Finding | Change |
| --- | --- | --- |
| 64305 at 3f0d52d | The tree had 21 levels. Three elements were cut into one and two, so the right edge stayed full and each update added a level | A cut leaves at least two elements in each page. Capacities from 3 on already did |
| 10762 and 27079 at 7ea3980, 22837 at 3f0d52d | 160 to 340 page reads for each update. Copying a sparse pack walked from the root once for each of its pages, and rewrote every path through any live one | One descent with all keys, which rewrites only live pages. No copies while drops are behind |

An update also searched its streams one after another, and now searches 16 at a time. With the worst settings forced (two elements
in a page, two slices in an update, three containers, intervals of 1.2 to 1.5 s), the longest drop of 300 seeds fell from 13.0 to
6.7 s with these changes together; they were not timed separately. The pause between two updates of a backlog was then cut from 1/30
to 1/300 of the interval. That showed no gain: a later run of 300 such seeds, whose random choices had shifted, had a longest drop of 9.3 s.

## Repair of index pages

Rebuilding the index from chunk footers is not possible: sealed segments and their successors exist only in it, and a footer does not
say whether its chunk was committed or has been compacted. A second object for each pack would double its writes. A pack instead holds
its frames twice, which repairs damaged bytes but not a lost object.

## The resulting rules

Each container keeps the index of its tiered history in the bucket. Memory and checkpoints hold only its root and the recent
entries, so neither grows with history. Appends and recovery never use the object store.

### Objects

| Key | Content | Storage class |
| --- | --- | --- |
| `data/stream-ID/container-N/INCARNATION/*.parquet` | The chunks of one stream | May move to a class with instant reads, after `compaction.max-age` |
| `data/shared/container-N/INCARNATION/*.parquet` | Chunks of several small streams, until their compaction | The same |
| `data/container-N/epoch-E/*.parquet` | Chunks written by release 0.1.0 | The same |
| `index/container-N/INCARNATION/*.pages` | A pack: the index pages of one update | Standard |
| `manifest/container-N/EPOCH-SEQUENCE-INCARNATION-LOG_INDEX-TIME` | A committed state of the container, from which a restore starts | Standard |

An object belongs to the container in its name, and only that container deletes it. Other keys are left alone.

An *incarnation* is a random id that an owner logs as its first record, and replaces after a quarter of `catalog.orphan-delay`. Unlike an epoch, it
does not repeat in another cluster or after a rollback, so no object is ever overwritten.

Before its first upload, and before it deletes chunks, an owner lists its manifests and checks that its log contains the incarnation and log index
of each. If it does not, the data directories were rolled back or copied. Appends and failover do not wait for this check.

### Index

The index is one copy-on-write B+ tree with up to 128 elements in a page.

| Entry | Key | Value |
| --- | --- | --- |
| Slice | stream, segment, end offset | Chunk, byte range, checksum, times |
| Segment | segment; also listed by stream | A sealed, fully tiered segment, which has left memory |
| Object | object key | The number of live slices or pages in it |

A reference to a page carries the key range, the time range and the stored bytes of its subtree. A search by offset or time
therefore reads about one page on each level. Slices and references also carry up to 32 ranges that cover their
event times, split at the longest gaps. A page is a format version, a length, a CRC32C and a zstd frame, and is also
checked against its reference.

| Damage | Result |
| --- | --- |
| To one copy of a page; a pack holds each page twice | The read uses the other copy and logs a warning. The next update moves the pack's pages to a new pack. |
| To both copies, or a missing or truncated pack | Reads and index updates that need the page fail with `DATA_CORRUPT` or `OBJECT_NOT_FOUND` and its object and offset. No chunk is deleted. Without its root page, a container also writes no manifest, and reports `bucket_incomplete`. They continue when the object is put back, for example from bucket versioning. |

New entries are committed in the container's log. When they number 1,024 plus one for each stream, an update writes the changed
paths as one pack and commits the new root. When three quarters of a pack's pages are superseded, a later update copies the rest.
The page cache is 1/16 of the size of the container's entry cache, and at least 64 full pages (2.5 MiB).

An append to a segment that has left memory is refused as sealed, and the writer asks the controller for the successors.

Every stream's unfinished segments and writer entries stay in memory and in each checkpoint. A checkpoint encodes only the streams
that changed, 256 at a time between appends, and copies the bytes of the others.

### Deletion

Each step runs once in a `catalog.interval`, and a new owner repeats whichever was not committed.

1. Retention, a truncation or a stream's deletion is committed in the log.
2. Index updates remove the slices whose last event has expired, 4,096 at a time. Objects whose count reaches zero become garbage.
3. After that has committed, a manifest that no longer needs them is stored.
4. After `catalog.deletion-delay`, the objects are deleted, and the deletion is logged.

With the defaults, an object is deleted about an hour after its last slice expired; a new owner starts that hour again. A shared chunk stays until all its slices
have expired or been compacted. A reader that finds a chunk missing asks the container again, and gets the new location or
`DATA_EXPIRED`. A SQL query has the deletion delay to read the files that it was given.

An orphan is an upload that was never committed, or one that arrived again after its deletion. When an incarnation has been over for
`catalog.orphan-delay` of the container's running time, by default a day, the owner lists that incarnation's objects once, and deletes those
that its state does not know. The listing skips other incarnations, and averages at most one request in each `catalog.interval`.
Objects of an incarnation that the log has not recorded, and those of release 0.1.0, are never deleted as orphans.

### Compaction

Slices in a shared chunk, or in one with less than 4 MiB of events, await compaction. When a stream has 16 MiB of them in a
container, or the oldest reaches `compaction.max-age`, they are merged into one chunk of that stream. A byte is encoded again at most
once. Compaction is limited to `compaction.rate` for each container, encodes on the tiering threads, and pauses while tiering or
the dropping of expired slices is behind.

One compaction is two object writes, a chunk and a pack, however small the stream. Nearly idle streams therefore cost two writes
each in every `compaction.max-age`: by default 200,000 a day for 100,000 streams, which adds 23 per GB at 100 MB/s.

Compaction takes all of a stream's slices out of a chunk in one update, and `stream files` starts again if one happens between
its pages. A list of files therefore never holds an event twice.

### Two years of history

`tierstream bench long-history` measures a new stream, and then restores a cluster from a generated index of 730 days at 2 GB/s:
1.26 × 10¹¹ slices in one segment, in a tree of six levels. Only the pages and chunks that its 20 random seeks read exist. The
lookup of a sealed segment and of a lineage mark, which a real history adds, are not part of it.

One run with `--restarts 5` on 16 cores of a busy 32-core machine, with three nodes on tmpfs and 30 ms for each GET. The seeks
start right after the last restart.

| | New stream | Two years | Target |
| --- | --- | --- | --- |
| Seek to the first event, median | 53 ms | 396 ms | 1 s: met |
| Seek, slowest of 20 | 311 ms | 673 ms | 1 s: met |
| Restart of all nodes to the first acknowledgement, median and range | 5.0 s, 4.2 to 5.2 | 5.2 s, 4.3 to 5.4 | Within 20%: met |
| Live heap of all nodes | 80 MB | 78 MB | Within 20% more: met |

### Large chunks

A window of telemetry makes a chunk of about 15 MB. Each container therefore concatenates a stream's new chunks up to
`compaction.chunk-size`, 128 MiB, or 4,096 slices. The slices stay as they are under one new footer, so the stored bytes, the row groups
and the ranges that a replay fetches stay the same. The sources stay for the deletion delay. [iceberg.md](iceberg.md) has the costs.

| Sources | How they are joined | How the copy is verified |
| --- | --- | --- |
| At least 5 MiB each, in one bucket | Each is a part of a multipart upload, by `UploadPartCopy`; the footer is the last part. | The service's CRC32C of each part must be that of its slices in the index. A service that reports none, such as MinIO, has the copy read back. |
| Smaller | Through the node, up to an eighth of `memory.budget` divided among its containers. | The node checks the slices, and the service checks the upload. |

The index names the copy only after that. A failed upload is aborted at once, and one that a crash has left is aborted with the orphans of its
incarnation. A chunk that spans less than a minute is merged only within its hour, and windows close at the hour.

| Not merged | Reason |
| --- | --- |
| A chunk of half that size, or of a sixteenth if it did not compress to half | The gain is small against moving its bytes. |
| Chunks further apart than `compaction.max-age`, or than 1/64 of the retention in time or size | A chunk is deleted only when all its slices have expired. |
| Chunks that were waiting at a failover or whose merge failed, and the tiered history of release 0.1.0 | The list of waiting chunks is in memory. |

### Tables

Each container logs the chunks that it adds to and removes from a stream. Once in each `catalog.interval`, the node that owns container 0
reads those logs and writes a version of each changed Iceberg table, on threads of its own.

1. It resolves a cut of the tiered events that are not in shared chunks, and then reads the changes. A container answers once a stored manifest has
   them, so a restore never loses a chunk that a table lists. A container that may not change the bucket does not answer.
2. It reads the footers of the new chunks, and writes position deletes for those that span the start or the cut.
3. It creates the next metadata file with `If-None-Match`, and checks that no later one exists.
4. It acknowledges the changes, which starts the deletion delay of the removed chunks.

After an upgrade, a restore, a copy to another bucket or the loss of one of a table's manifests, it lists all chunks of the stream instead,
which takes time in proportion to their number, and 10 bytes of heap for each. [sql.md](../docs/sql.md#memory) has the limits.

A file belongs to one partition, but a chunk can span any boundary in time. A table therefore has partition specs by hour, day, month and
year of `append_time`, and an unpartitioned one. Each chunk uses the finest that contains it.

`LongHistoryTest` generates the metadata of 2 GB/s of telemetry, plans a query for one region and one hour, and commits 12 versions.
[iceberg.md](iceberg.md) has its figures.

### Without the cluster

The metadata is in the bucket, under `table/NAME/stream-ID/`, where `metadata/version-hint.text` names the newest version. In Python,
`StaticTable.from_metadata("s3://tierstream/table/fleet/stream-1", s3)` opens it. In Spark, pass the URL of the metadata file to the
`register_table` procedure of a catalog of your own. Never write to the table.

### What a snapshot holds

A snapshot has exactly the stream's events from its start time to a cut that leaves no gap in any key. Position deletes hide the other
rows of its files. Its summary records both bounds:

| Property | Meaning |
| --- | --- |
| `tierstream.start-time` | Events with an earlier append time have expired. Absent if none has. |
| `tierstream.end-offsets` | `SEGMENT_ID:END_OFFSET,...`. An unlisted segment is whole if its id is below the greatest listed one, and otherwise absent. |

| Subject | Behaviour |
| --- | --- |
| Lag | A window and a `catalog.interval`, about a minute. A change of the start time takes an interval too. |
| Lag of a small stream | Events in a shared chunk appear after its compaction: at 16 MiB in a container, after `compaction.max-age` (a day), or on `stream flush`. |
| Running queries | A file is deleted no sooner than `catalog.deletion-delay` (an hour) after a stored version has dropped it. While a table cannot be updated, its chunks stay and the cluster reports `table_behind`. |
| Older snapshots | A version has one snapshot, so there is no time travel or incremental read. A metadata URL stays readable for that hour. |
| A deleted stream | Its table becomes empty, and is deleted within two deletion delays. |
| Access for one stream | Allow `table/NAME/*` and `data/stream-ID/*`. Chunks of release 0.1.0 are in the table too, but under `data/container-*` with those of other streams. |
| `table.enabled=false` | Existing tables go stale, and their chunks are deleted without regard to them. They catch up when it is set again. |
