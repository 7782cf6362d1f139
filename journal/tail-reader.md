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
- **An event still owns its arrays**, which is 1,314 allocated bytes for 1,056 of value. Decoding in the polling thread into a reused buffer would save that, but needs a second
  reading API, and would make one thread carry both the decoding and the application. It was not built.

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
