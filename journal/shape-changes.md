# When a stream's values change their shape

## Problem

`bench ingest --payload alternating --rate 1200000` changes between telemetry and log records every 20 s. Its worst window had a p99 of 59 ms, against 14 for either shape alone.

## The timeline

A prototype logged each check of a dictionary, and the stages of each request of over 14 ms. A 32-core machine, journals on its disk, one run with 0.4 cores of steal.

| Change | The writers' fallback | Training ended after | Longest wait in a writer | p99 of that second |
| --- | --- | --- | --- | --- |
| Telemetry to logs, first time | zstd frames of 0.41, at about four times the CPU | 220 to 570 ms | 305 ms | 483 ms, then 279 |
| Logs to telemetry | Plain, since zstd reaches only 0.64 | 17 to 42 ms, and the sample came up to 80 ms late | 242 ms | 176 ms |
| Telemetry to logs again | As the first | Not logged | | 218 ms |

A container noticed a change only after 16 MiB, and then trained on 256 values on a tiering worker. Those have a low priority, and the fallback fills the machine at just that time.
The guess that the checks wait behind windows in the workers' queue was wrong: that wait was at most 4 ms.

One thread's CPU time for the training, once it is compiled:

| Sample | Telemetry | Logs | Packed / plain, telemetry and logs |
| --- | --- | --- | --- |
| Templates from 16 values | 1.7 ms | 1.5 ms | 0.173, 0.199 |
| Templates from 32 | 2.4 | 2.4 | 0.172, 0.194 |
| The whole choice from 64 | 5.2 | 12, with zstd's training | |
| The whole choice from 256 | 18 | 26 | About 0.170, 0.193 |

## Decision

- **A container looks at the first value of each batch.** Once 32 more are plain, or zstd frames under templates, than are not, it samples 32 values and trains templates on the thread of the
  lookups, which has the priority of appends. It takes any that are useful, and the next periodic check compares them with zstd's dictionary on a full sample.
- That happens at most once a second for a stream, so a writer that never packs costs 32 encodings a second. A new shape in less than half of the batches still waits for the periodic check.
- **A container offers its dictionary again if the writers' is worse.** Writers take the latest offer of any container, and each container judged only its own dictionary. One that held both shapes
  saw no reason to act while the writers sent plain values. Had the container of the latest offer been emptied, they would have done so for good.
- A writer forgets its failed attempts at an offer. It used to leave up to 255 more values plain.

| Not built | Why |
| --- | --- |
| Writers or dictionaries keep earlier shapes | It would hide every change of this benchmark but the first, and does nothing for a new firmware |
| A few raw values as an immediate zstd dictionary | Saves the 3 to 10 ms of training, but zstd's CPU is the overload of the first row |
| Writers train | [Each would have its own dictionary](value-packing.md#decisions) |

## Results

The same machine, 38 s after a warm-up of 25 s, so the first change is in no window. The prototype's log was on in all three runs.

| Build | Steal, cores | p99 of the second of each change, ms | Worst window, ms | Server cores |
| --- | --- | --- | --- | --- |
| Before | 0.4 | 483 and 279, 176, 218 | 175 | 9.8 |
| After | 1.4 | 344, 22, 13 | 28.0 | 10.2 |
| After | 0 | 179, 71, 23 | 26.9 | 9.7 |

The urgent checks took 4 to 13 ms. In the second row the first sample held both shapes, and its dictionary matched both until the end, so that row does not show the later changes. Such a dictionary has
2.1 KB instead of 1.2, in every entry, as after any gradual change. The second offer was added after these runs.

With it, one run on 22 cores and tmpfs at 800,000 events/s had 90 and 64 ms in the seconds of the changes, and a worst window of 11.5 ms, which included the second change. The old build did not run beside it.
On 11 cores at 350,000 events/s, with builds on the machine's other cores, two runs that included the first change had worst windows of 43 and 193 ms; the second logged deoptimizations.

**The target of 20 ms is still missed at 1,200,000 events/s.** In the third row, about 150,000 events took over 14 ms at the change to telemetry, and a window may have 120,000 over 20 ms. They waited up to 85 ms in their writers and 47 ms
in a container, although the new dictionary was ready within about 10 ms. Until it arrives, each event has five times the bytes, and containers compress whole entries.

The first change of each kind also discards compiled code. In a deoptimization log, the first 50 ms had about 20 such events in the generator and up to 12 in a node, all over the path: the encoder's
failure, the cut of a batch between two dictionaries, a second dictionary in an entry, the compression of entries and pushes. A node's warm-up could take those branches, but not an application's writer.
