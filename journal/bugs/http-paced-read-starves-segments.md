# An HTTP read with `speed` delivered only two segments at a time

**Found by** a model tester of clients.

**Symptom.** In a replay of four segments that took 30 s, the events of two arrived in one burst at its end. Java readers did the same once one slice of each segment exceeded their buffer.

**Cause.** A paced reader held each decoded slice until its last event was due. The other segments' slices waited for that memory. An HTTP read also reserved 32 MiB, and got a buffer of 2 MiB.

**Fix.** While events that may be due within 1 s wait for the buffer, the pacer moves its delayed events to a budget of half the buffer. If they exceed that, each segment keeps an equal share, and
whatever is due within 2 s. The rest is discarded, and read again 1 s before it is due. If a segment is still overdue, those times are 200 and 100 ms. An HTTP read gets a third of its reservation.

| Option | Outcome |
| --- | --- |
| Only the larger buffer | Moves the limit to a few more segments |
| A credit of one slice for each segment, as in a merge | Unbounded: 400 segments with slices of 16 MiB |
| Decode slices in parts | Does nothing for untiered events, or for a successor that starts later |
| Always keep 2 s | Built first. With 2 s of events above the buffer, the same segments held it throughout |
| Always keep 200 ms | Not built: a fast replay, whose buffer holds less than 2 s, would read its slices several times without need |

**Tests.** `PacedBufferTest`. Its tests of cuts and of a stalled consumer pass without the fix, and guard the discarding.

**Cost.** A slice that exceeds its segment's share is fetched and decoded several times. A replay waits for every segment's first slice before it starts, for up to 5 s once its buffer has been full.
