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
