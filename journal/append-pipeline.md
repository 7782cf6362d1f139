# The container's cost for each event

## Problem

A container took 5.2 µs for a telemetry event, on its loop and its side thread, and the target rate allows 2.5. It decompressed every
value to validate it, and cached the plain copy beside the packed one. With 64 writers and hundreds of segments, nearly every block
holds one event, so 44 bytes of block header, 7 of record header and 20 of key accompanied 180 of value, on three disks.

"Microbenchmark" below is one thread that runs `AppendService`, `LogWriter` and `ReadService` without sockets: 64 writers, 100 segments,
400,000 events/s of virtual time, 32 KiB of other memory touched between requests. It ran on a contended machine, where repeats differ by 10%.

## Values stay packed

The cache holds an entry as the writers packed it, with its dictionaries. Tiering and readers decode. The side thread's queue, its
copy of each request and the second cache are gone.

| Answer to a frame that does not decode | Outcome |
| --- | --- |
| Decompress before logging | The old design: 2.6 µs and a second thread |
| Walk a template's structure before logging | About 0.35 µs, and no answer for zstd. Not built. |
| Define its value: the frame, then zeros | Chosen. The container checks five bytes, and the length that it accounts is always right. |

Segments, windows, quotas and reader credit still count plain bytes. Uploads therefore hold less memory than is accounted. The cache,
the uncommitted limit, the input gate and the checkpoint interval count the bytes of the log. So a recovery replays about four times as many
telemetry events, but decompresses none; its duration with telemetry was not measured. An entry is also cut at four times its size in plain
bytes, and a reader's scan is bounded by plain bytes, so that neither occupies a thread for longer than before.

An entry whose values save less than its dictionaries take, about two events, is unpacked when it is cut.

## One pipeline, and what each change gained

`AppendPipeline` has the stages that native and partitioned appends share. `NativeRequest` and `PartitionAppender` keep only their sequence rules.

| Change | Microbenchmark, for each event |
| --- | --- |
| After the values stay packed | 720 to 800 ns, 62 bytes allocated |
| A request is a cursor over its batches, and the writer cursor is renewed for each request, so that its stores need no G1 fence | 660 ns and 15 bytes, although entries are cut twice as often. The two were not timed apart. |
| Ten readers share one index of an entry's blocks | Pushes and cuts together: 415 ns before, and 323 with the compaction below added |
| A reader's blocks of consecutive entries share a message | 3,800 messages a second instead of 10,200. No gain without sockets and a client. |
| Touch the writer slots of a request in a first pass | 50 ns less. An earlier attempt lost on real nodes ([ingest-cpu.md](ingest-cpu.md)), so it was not kept. |

The guess that the deduplication state needed a new layout was wrong: its cache miss is 11 to 15% of the Java time, or about 0.1 µs. What remains is flat.
A request allocates about 500 bytes. Checkpoints then caused most of the allocation, since each writer entry became five objects. Packing
the entries from their slots took a checkpoint of 6,400 from 3.2 MB and 4.4 to 7.7 ms to 1.4 MB and 2.7 to 3.4 ms, in pages of 1,024.

On a quiet 32-core machine, with these changes but that one, and with the writer's and the journal's of the same time, the container loops and
their side threads took 3.8 cores at 1,600,000 events/s (2.4 µs for each), 4.8 at 1,200,000 and 3.9 at 600,000. These are single runs. The cost
hardly depends on the event rate: socket calls for requests and results decide it, so the next gain is in fewer requests, not in this code.

## Compact blocks

| Option | Outcome |
| --- | --- |
| Varint headers in memory, on the wire and in the journal | Stateless ones save about 22 bytes. Stateful ones save 34, but a push of some blocks must be encoded again, and tiering loses fixed offsets. Not built. |
| Encode only the journal's copy, when the entry is cut | Chosen. 244 bytes become 193, for about 100 ns. Format 3's entries and all readers of blocks are unchanged. |

The offsets of a segment within an entry are implied, and a key states only what differs from the segment's previous one. Entries with a mean event above
640 bytes are not compacted, since the copy would cost more than the saved bytes; that limit is an estimate. The effect on a whole cluster's latency and CPU was not measured.

## The cut

An entry used to wait for the commit of the previous one, or for an append that came a millisecond later. It is now cut by a timer, at the
interval of `BatchPolicy`, while fewer than eight are uncommitted. Its effect on latency was not measured by itself.

## Not done

- **Rare steps still block a loop.** On the quiet machine, chunk listings and completions of bucket requests took 4 to 18 ms, once or twice a second in the
  cluster. An index search visits cached pages without yielding.
- **Plain values make a backlog dearer.** Until a writer has a dictionary, the container decompresses its requests and compresses the entries, which was a third of
  a saturated loop in a profile of a cold start. Skipping that on a busy loop would quadruple the disk writes, and was not tried.
- **One round trip for idempotent Kafka producers on an ordered stream** needed no rule in the pipeline after all: see [producer leases](producer-leases.md).
