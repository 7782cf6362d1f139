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
