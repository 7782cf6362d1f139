# Command line: process identity and the append pipeline

## Which process is mine?

`cluster stop` signals processes that an earlier command started. A bare pid is unsafe after a reboot or pid reuse, and
`ProcessHandle.isAlive` cannot tell a pid's new owner from the old one.

- A pid with its start time was considered. It would let a copy of the cluster's directory stop the original's processes.
- Chosen: a pid counts only while its command line has the arguments of the launch, which include the real path of the
  directory. A zombie has no command line, so it counts as not running, also where nothing reaps it.

Children run in their own session, so Ctrl-C reaches only the command, whose shutdown hook cleans up. For SIGKILL, the
children of a temporary cluster watch the parent's pid and halt; only the directory is then left.

## append

The whole line is validated, not only up to the key: a truncated last line would otherwise be stored silently. That is
the largest cost, so batches are parsed in the common pool while one thread appends in input order.

2 GB of 1 KB telemetry lines into a new stream on three nodes, on tmpfs (not durable). The 32 cores were shared with other
work, at a load average of 34-41, so the wall times are noisy. They include JVM start-up and automatic splits.

| Thread | CPU seconds |
| --- | --- |
| JSON parsing, pool | 9.5-10.3 |
| Client event loop | 3.9-4.4 |
| Appending thread | 1.8-2.0 |
| Line splitting | 1.4-1.7 |

Parsing on the appending thread would have limited it to about 170 MB/s. Now the busiest thread is the client's loop.

| Writer buffer, alternating runs | Wall seconds |
| --- | --- |
| 32 MiB (the client's default, kept) | 8.2, 6.8, 5.9 (245-337 MB/s) |
| 128 MiB | 7.2, 7.9, 8.1 |

The guess that the buffer was the limit was wrong: the larger one only cost more CPU in the client's loop (4.9-6.2 s).
In single runs on the same machine, `read` took 3.8 s for the same data, and 8.7 s with `--format json`, which is bound by
its one printing thread.

A second round, on 16 reserved cores of a busy machine, with three runs of each variant in turn:

| Variant | 1 GB of 1 KB lines, MB/s | 4 GB, MB/s |
| --- | --- | --- |
| G1, buffer of 32 MiB | 178, 218, 238 | 372, 374, 417 |
| Buffer of 12 MiB; of 4 MiB | 197, 222, 242; 182, 190, 215 | |
| The parallel collector and huge pages (kept) | 234, 250, 287, with `-Xmn256m` | 367, 391, 401, with the flags of `read` |

The guess that a buffer within the CPU cache would help was wrong. The collector matters only while the heap grows. A 1 GB run mostly
measures start-up and compilation. In a long one the client's loop is at 83%, of which `writev` is a third. For 98-byte lines it spends 40% walking
its linked events. Several writers would lift that limit, but lines with different keys would then lose their order within a segment.

## Smaller findings

- A lenient ISO 8601 pattern read the Unix time `1701051200` as midnight on 12 May 1701. The `T` or a space is now required.
- Running the demo's nodes with only the C1 compiler on 2 cores did not shorten it (38 s against 36 s, one run each).
- picocli's classes are not loaded from the class data archive. On the loaded machine a command took 0.4-0.5 s before
  any network request, and `stream list` 0.7 s.
