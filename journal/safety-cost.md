# What the safety designs of format 4 cost on the append path

`bench ingest --payload telemetry --rate 400000 --duration 30s`, with the journals on one disk and the emulator on tmpfs, on a 32-core AMD EPYC that ran
nothing else. Format 3 (`a72a80b2`) alternated with `9024df6b`, which has all the designs but not the testers' later fixes. Every event was verified.

| Run | Format | p50 (ms) | p99 (ms) | Worst window (ms) | Server cores | Object writes per GB | Wait for the host's CPUs (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3 | 15.6 | 40.2 | 47.1 | 7.34 | 13.9 | 216 |
| 2 | 4 | 9.9 | 17.7 | 19.1 | 5.98 | 16.4 | 18 |
| 3 | 3 | 9.6 | 16.5 | 17.9 | 5.51 | 11.6 | 4 |
| 4 | 4 | 9.7 | 16.2 | 17.4 | 5.70 | 16.7 | 1 |
| 5 | 3 | 9.5 | 16.3 | 16.8 | 5.46 | 11.8 | 1 |
| 6 | 4 | 9.9 | 17.2 | 17.8 | 5.79 | 16.9 | 2 |

Runs 1 and 2 had CPU steal and decide nothing. In the others, the p99 is unchanged within its spread, and the servers take about 5% more CPU. Two runs
of each are too few to be sure of that, and the designs were not timed separately. The additional object writes are those of the [fence chain](fence-chain.md).
Writers with caller sequences, which now store fingerprints, were not measured.

## Cost of the fixes of format 3

These are three alternating runs each of release `27b4a36d` and of `f356fac3`.

```sh
bin/tierstream bench ingest --payload telemetry --rate 600000 --duration 30s --object-store-dir /dev/shm
bin/tierstream bench failover --faults kill,pause --object-store-dir /dev/shm
```

| | `27b4a36d` | `f356fac3` |
| --- | --- | --- |
| Events/s | 600,000 in each | 600,000 in each |
| Append p50 (ms) | 10.0, 10.6, 9.9 | 12.1, 11.8, 11.5 |
| Append p99 (ms) | 20.5, 22.5, 18.9 | 23.6, 24.2, 22.0 |
| Worst window's p99 (ms) | 22.3, 25.6, 21.4 | 27.0, 26.4, 26.1 |
| Server cores | 8.9, 7.2, 6.5 | 7.2, 7.0, 6.6 |
| Stall after a kill (ms) | 332, 260, 244 | 272, 358, 317 |
| Stall after a pause (ms) | 483, 492, 627 | 481, 737, 549 |

An append takes about 2 ms longer, and 3 ms at the p99, so **600,000 events/s miss the p99 of 20 ms**. The median stall is 57 ms longer after a kill or a pause.
The difference in CPU is within the spread of the runs.
