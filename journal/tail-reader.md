# The tail reader's cost for each event

## Problem

At 900,000 telemetry events/s, ten readers took 1.5 cores in decoder threads and 1.5 in their loops and polling threads. Every packed push above 8 KiB went from the
loop to a decoder, back to the loop and on to the polling thread.

## Decisions

- **The loop decodes until it is 3 ms behind**, and only then hands pushes to the decoders. A fixed size limit had [saturated the loop](value-packing.md)
  of a single fast reader. A limit on the loop's CPU use, which plain pushes had, reacts only after 20 ms. The length of the present and the last iteration reacts at once.
- **A batch records its positions in one array.** With 64 writers, nearly every event of a push has another segment, so the two hash maps of each batch had an entry
  for each event. This alone went from 0.13 to 0.06 µs and from 146 to 32 allocated bytes for each event, in the fastest of 301 passes on one thread.
- **Dictionaries are found by comparison, not by their hash.** A thread that alternated between two hashed 1.3 KB for each value.
- **An `Event` owns its arrays**, which is 1,314 allocated bytes for 1,056 of value. [A cursor](#a-cursor-instead-of-a-list) later avoided that.

## Results

Ten readers on a quiet 32-core machine, one run each. The later commit also has other changes to batching and to the store, so these are not the gain of one change.
The polling threads verify each event, and are not counted.

| Load | Loops and decoders before, µs for each event | After | Tail p99 before | After |
| --- | --- | --- | --- | --- |
| Transit positions, 307 bytes, 900,000/s | 2.4 | 1.1 | 31 ms | 16 ms |
| Protocol buffers, 121 bytes, not packed, 900,000/s | 0.7 | 0.7 | 24 ms | 17 ms |
| Random values, 400,000/s | 0.8 | 0.7 | 23 ms | 18 ms |
| `logs`, 600,000/s, with heavy CPU steal in both runs | 3.0 | 1.7 | not comparable | |
| Telemetry, 1,200,000/s, with some steal and 24 busy cores | | 1.8 | | The append p99 of 117 ms plus 1 |

Telemetry **misses** the budget of 1.5 µs. On one thread with warm caches, parsing, decoding and allocating take 0.6 µs, and the cut 0.06. The rest was not profiled. The candidates are
the 8,000 wake-ups a second, which the rows without decoding also pay, and the writes of each value into memory that no cache holds.

## A cursor instead of a list

At 1,600,000 events/s, ten readers took 2.0 µs for each event, and their arrays kept the collector at 0.9 cores. A profile of one reader showed that much of it was no
computation. The loop wrote each value into memory that no cache held, and the polling thread fetched it from another core to verify it.

| Option | Outcome |
| --- | --- |
| Make `Event.value()` lazy | `Event` is a record, so programs with a record pattern would no longer compile. Not built |
| Let `poll` decode on the caller's thread | It keeps the allocation, and limits a reader of zstd frames to one thread instead of eight. Not built |
| A callback for each event | An exception in it needs a rule for the rest of the poll. Not built |
| **`pollCursor`** | The loop copies a push to the heap, still packed, and notes where its records are. The caller decodes each value into one buffer, which stays in its cache |

A reader leaves pushes encoded only after its last poll was for a cursor, so `poll` works as before. Paced readers, reader groups and history still create events.
A push's array is not recycled: it is a fifth of the earlier allocation, and a cursor then needs no `close`.

A quiet 32-core machine, 1,600,000 events/s, one run each. The second also has the [faster decoder](templates.md#the-second-pass) and the cheaper verification below, and had 0.8 cores of steal.

| Cores | List | Cursor |
| --- | --- | --- |
| Loops and decoders | 2.11 | 0.70 |
| Polling threads, with verification | 1.09 | 1.61 |
| Young collections in the generator's process | 0.65 in an earlier run | 0.05 |

A later run at 1,800,000 events/s without steal had 0.74 and 1.65 cores. That is 1.33 µs for each event, and **misses** the aim of 1.0. By profiles of a busy machine, decoding takes about 0.45 of it, the kernel's
copies and wake-ups 0.28, locating and copying records 0.2, and the benchmark's verification and latency records 0.2. With the decoder at [its roofline](templates.md#the-second-pass) the sum would be 1.1, so the rest
needs the polling thread to read the sockets itself, which was not built.

## Other payloads

One run each on that machine, 14 s after 16, with the cursor but before tiering's transcoder.

| Load | Append p50; p99, ms | Tail p99 | Server cores | Generator cores |
| --- | --- | --- | --- | --- |
| Random values, 600,000/s | 8.1; 30.0 | 34.8 | 7.5 | 4.2 |
| The same on `a72a80b2` | 11.8; 22.3 | 24.5 | 6.8 | 3.6 |
| `logs`, 1,200,000/s | 8.3; 21.5 | 23.9 | 11.3 | 10.5 |
| Transit positions, 1,500,000/s | 6.8; 14.8 | 16.8 | 7.9 | 7.0 |
| Protocol buffers, 1,500,000/s | 8.9; 19.3 | 20.6 | 7.5 | 5.5 |

Random values cost more because of requests, not because of a codec. The median event waits 2.5 ms in its writer instead of 5.8, loopback carries 221,000 packets a second instead of 133,000, and the containers' system time is 1.17 cores
instead of 0.65. The [request interval](batching.md) counts events and not their bytes, so it is the same as for packed values of a quarter of the size. Both builds keep the disk over 80% busy, at 2 GB/s.

A later build had a p99 of 47 ms and 9.5 server cores for random values, with 0.8 cores of steal and a sync p99 of 34 ms. Weighing events by their size in the request interval was tried once, but that run had 3.9 cores of steal
and a saturated disk, so it shows nothing, and the change was left out. `a72a80b2` has no `--payload-file`, and the two real sets **have not been run on it**.

## The benchmark's own work

- Verification compared each key with a table of 40,000 arrays, at two cache misses. It now compares the digits with the key's index, and parses the stamp a word at a time.
  In profiles on a busy machine, it fell from 0.44 µs to between 0.08 and 0.16, of which about 0.08 is the value now being in the cache.
- The prepared readings are rows of one array instead of 131,072 arrays, so their loads no longer depend on each other: 0.89 µs, then 0.39. The bytes are the same.
  What remains is the memory's latency for 16 cache lines. Huge pages saved another 0.03 to 0.06 µs on one thread, and were not kept.
  A smaller pool would put repeats within reach of the compressor.
- Formatting numbers a word at a time made no measurable difference to either payload.
