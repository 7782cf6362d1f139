# Commit latency near the disk's limit

## Problem

A small synced write takes about 0.15 ms, and a commit needs two: the batch, and then its [sync mark](bugs/corrupt-last-batch-silent-loss.md). At 600,000
telemetry events/s the sync stage took 3.5 ms at the median. The mark went from the disk's thread back through the replica's loop, which polled 1 ms apart.

## The limit

A C program stood for three replicas on the disk of a quiet 32-core machine. An entry arrived every 333 µs, and the latency ran until two replicas had
its mark. Files had been written before, unless a row says otherwise. One run of 2 s for each cell: p50 and p99 in ms, and the cores of all three.

| Order of writes | 15 MB/s a replica | 130 MB/s | 450 MB/s |
| --- | --- | --- | --- |
| No mark, which loses the guarantee | 0.31, 0.49; 0.57 | 0.32, 0.51; 0.54 | 0.58, 0.90; 0.31 |
| One thread writes the batch, then the mark | 0.65, 1.13; 0.68 | 0.87, 1.35; 0.50 | 0.90, 1.66; 0.44 |
| A second thread writes the mark beside the next batch | 0.78, 1.21; 0.89 | 1.01, 1.63; 0.81 | 1.04, 1.68; 0.75 |
| One flush covers the mark and the next batch | 0.77, 1.07; 0.59 | 0.86, 1.22; 0.64 | 0.98, 1.52; 0.52 |
| **One thread, and batches at least 1 ms apart** | 0.83, 1.18; 0.28 | 0.93, 1.46; 0.29 | 0.99, 1.67; 0.28 |
| One thread, on files that were only preallocated | 1.06, 1.62; 0.63 | 1.07, 1.68; 0.53 | 1.18, 2.28; 0.40 |

The guess was that overlapping the mark would hide it. It is slower, probably because this virtual disk serves one request at a time, so more batches only
lengthen its queue. A batch costs about 100 µs of CPU whatever its size: a write and a flush for the batch and for the mark, each with a wake-up.

## Decision

| Change | Gain by itself |
| --- | --- |
| The disk's thread writes the mark directly after its batch, and the replica's loop allows no poll delay | At 50,000 events/s: sync stage 1.76 to 1.22 ms, append p99 9.1 to 6.7 ms, server cores 4.6 to 3.9. At 600,000: sync stage 1.7 ms. One run each; that parent run was contended, and earlier quiet ones had 3.5 ms |
| After a write of under 1 ms, a partial batch waits for the rest of that millisecond, but no longer than the write took | At 50,000 events/s, in alternating phases of one run: server cores 3.23 to 2.87, append p50 3.30 to 3.43 ms. A fixed 1.5 ms saved no more |
| Behind another batch, a mark still goes through the loop, and overlaps the next batch | With every mark in series, a simulated disk of 1 ms a write lost so much throughput that three cases of `SurgeIsolationTest` failed. Network disks are like that one |

The guarantee is unchanged: a mark starts only after its batch is synced and all earlier marks are, and an acknowledgement follows the mark. A mark that is
written directly belongs to a batch that found the disk idle, so it cannot race with an overlapped one.
`ReplicaRestartTest.damageToTheLastAcknowledgedEntryOfABacklogIsReportedAfterAPowerLossAtAnyTime` mixes both kinds.

## Designs with one sync, not built

All could save at most 0.3 to 0.55 ms, by the first two rows.

| Design | Why not |
| --- | --- |
| Write the mark at the same time as its batch | A power cut can keep the mark and tear the batch, on two replicas at once. Both would answer "unknown", and recovery would wait forever. |
| Write each batch twice under one flush, so that one intact copy proves it | Sound, but it doubles the bytes on a disk that limits the highest rate. |
| Commit on three unmarked copies, or on two marked ones | It waits for the slowest replica instead, and two corrupt copies beside a wiped one would be a silent loss, where they now stop recovery. |

## Files

- The first pass over a preallocated file is 0.2 to 0.4 ms slower, since each write also commits the file system's metadata. The lowest free file is reused
  first, so this ends with the first truncation. Writing zeros in advance would compete with that same pass.
- From the code, not from a measurement: a standby file is registered in advance, a footer and the manifest have their own threads, truncation only frees
  an index, and the scrubber reads nothing that is younger than five minutes. None is on the path of a commit.
