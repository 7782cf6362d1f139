# Packing each value once, at the writer

## Problem

At release 0.1.0 a container decompressed each request, compressed each entry, and compressed again for readers of parts of it: 3.9 of 23 µs
for a telemetry event. A batch holds one or two events, so compressing batches gains nothing without a dictionary.

## The dictionary

One thread, 1,055-byte telemetry, each value a frame without magic number, id or size. The best of four passes, on a busy machine.

| Samples | Dictionary | Level | Training | Packed / plain | Compress | Decompress |
| --- | --- | --- | --- | --- | --- | --- |
| 64 | 2 KiB | 1 | 22 ms | 0.202 | 3.0 µs | 1.2 µs |
| 64 | 16 KiB | 1 | 22 ms | 0.204 | 3.2 µs | 1.2 µs |
| 256 | 2 KiB | -1 | 49 ms | 0.296 | 3.1 µs | 0.9 µs |
| 256 | 2 KiB | 3 | 47 ms | 0.205 | 4.2 µs | 1.3 µs |
| 2,000 | 2 KiB | 1 | 486 ms | 0.203 | | |

The guess that training needs thousands of samples and a large dictionary was wrong. Log records, a shape that was not tuned to, reach 0.185
with 2 KiB and 0.171 with 16 KiB. A least match of 6 bytes saves 0.2 µs in compression and 0.1 in decompression, and spare capacity in the
output another 0.1.

## Decisions

- **Containers train, and writers take the newest offer.** Training in the writer would give 40,000 trucks 40,000 dictionaries, each cold in
  every container and reader. A dictionary belongs to one stream and one principal.
- **Each entry holds its dictionaries.** At 2 KiB that is about 4% of a busy entry, and recovery, checkpoints and truncation need no new
  state. An entry of fewer than about six events does not repay it, and is logged plain.
- **A writer sets its dictionary on each connection.** A container keeps 64, and refuses a batch whose dictionary it has evicted, so no client
  can pin more.
- **The container decompresses once, to validate, and keeps the result.** The entry cache stays plain, so tiering, recovery and lagging readers
  are unchanged. Decompressing again in the encoder was estimated at 0.7 µs more, and was not built.
- **A writer packs at most 100 MB/s**, so that one bulk-loading thread is not held to the speed of zstd.
- The packed form was first released as soon as it had been pushed. One reader of 600,000 events/s then lagged often enough to raise the
  bytes on the wire from 1,300 to 1,570 for each event. Recent entries now stay packed too.
- Packed pushes below 32 KiB were decoded on the reader's loop, to save wake-ups. One reader of 600,000 events/s then saturated that loop in three of
  six runs, and its plain pushes cost the nodes two more cores. The limit is 8 KiB again.

## What it gained, and what it did not

It landed together with [container packing](container-packing.md), and the two were not timed apart. [ingest-cpu.md](ingest-cpu.md) has the runs.
Bytes on the wire fell from about 2,750 to 1,300 for each event, with ten readers.

The target of 1,200,000 events/s on one machine is out of reach with this design. With 27 of 32 hardware threads busy, zstd takes about 4.4 µs
in the writer, 1.7 in the container and 1.5 in the reader, and generator and servers together need 28 to 29 µs for each event. The machine
saturates between 1,000,000 and 1,100,000.

The next design would take decompression off the containers: keep only the packed form in the cache, and decompress in the encoder, straight
into the page. Half as many containers would then suffice. It needs another answer to an undecodable value than validation before logging.
[append-pipeline.md](append-pipeline.md) describes that design, which replaced this one.

## The generator

Formatting telemetry took 3.8 to 5.3 µs. Writing it a word at a time from prepared tables took 2.7 to 3.6, far above the estimate of 0.5.
Preparing 131,072 readings in advance takes 0.57 µs, and 256 events in append order compress to 0.178, against 0.179 before. Threads had
writers round-robin, so the thread of the hottest key saturated at 900,000 events/s; writers are now assigned by load.
