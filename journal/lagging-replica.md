# Lagging the third replica

## Problem

A commit needs two of three syncs, and journal threads take a quarter of a node's CPU, mostly to wake up for small writes. The third replica
could receive its entries in bursts. It must still receive all of them, or a later failure would leave one copy, so no bytes are saved.

## Both sides

`bdbebd5` defers one remote replica's entries for 20 ms or 1 MiB. When a commit takes over 4 ms, it sends them at once and lets the other
remote replica lag. To the protocol that is only a network delay. `6078a2a` removes it.

`bench ingest --rate 100000` for 10 s, on 16 cores of a machine whose other 16 ran builds, in three alternating rounds. With a slow replica,
one node's disk takes 30 ms longer for 2% of its writes. The three groups ran at different times, so compare only within one.

| Journals | Sending | Server cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| tmpfs, one slow replica | To all at once | 6.2, 6.2, 5.9 | 3.3, 3.3, 3.3 | 9.9, 9.2, 9.5 |
| | Lagging | 6.2, 5.7, 5.8 | 3.3, 3.0, 3.1 | 12.0, 11.5, 11.8 |
| tmpfs, busier machine | To all at once | 6.6, 6.8, 7.3 | 4.9, 6.7, 6.3 | 18, 23, 23 |
| | Lagging | 7.1, 6.5, 6.6 | 6.1, 7.2, 4.1 | 28, 24, 15 |
| One disk, shared with the builds | To all at once | 6.3, 6.5, 6.0 | 7.0, 6.9, 6.4 | 21, 21, 167 |
| | Lagging | 5.9, 5.8, 6.1 | 7.9, 7.6, 6.7 | 138, 139, 21 |

Wire bytes were 5,386 to 5,627 per event in every run.

## Decision

Entries go to all replicas at once. Lagging saves 3 to 6% of the CPU on average, within the spread of the runs. With a slow replica it raised p99 by over
2 ms in every round, since each stall costs the 4 ms before the third replica is asked. It also leaves up to 20 ms of acknowledged events
with two copies.
