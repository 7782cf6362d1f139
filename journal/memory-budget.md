# Resident memory and overload

## Problem

Nodes reached 5.3 to 6.0 GB resident in `bench failover`, with `memory.budget=4GiB`. The guess was that 200 history readers held
buffers. Counting the pool's leases by thread, in `bench failover --faults kill,leader_kill` on 16 cores, showed otherwise (MiB):

| Moment | Resident | Heap | Tail cache | Uploads | History | Idle buffers | Other buffers | Not counted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Full backlog | 3,087 | 370 | 1,026 | 954 | 248 | 39 | 86 | 364 |
| After the drain | 4,778 | 697 | 268 | 0 | 261 | 1,017 | 168 | 2,367 |

glibc raises its mmap threshold to the largest block that was freed, and then keeps freed blocks in its arenas. The pool's idle limit
ignored what was leased, and the heap was outside the budget.

## Changes

- The launcher fixes `MALLOC_MMAP_THRESHOLD_`, so a block that the pool frees leaves the process. `-XX:TrimNativeHeapInterval` was not
  tried, because trimming holds the locks of arenas that event loops use.
- `MemoryGovernor` gives buffers what the heap leaves of the budget. Idle buffers go first, then tail caches and uploads.
- `ReaderMemory` bounds what a container's slow readers hold. It came from reading the code; the run above did not show it.

With the first two, which were not measured separately, the same benchmark reported 4.03 GB against 4.71 GB, in one run each. The budget is
4.29 GB. Two full runs on the 32-core machine at `8a5556c` reached 4.11 and 4.15 GB.
Connections that stall are still bounded only by `StallMonitor`, at 512 MiB for each loop.

## Overload

`bench ingest` at `6078a2a` on the 32-core machine with tmpfs, 12 s after a 14 s warm-up, one run each. No change was needed: a container
stops reading its sockets at 16 MiB of uncommitted entries, and writers block on their buffers. No run had a violation.

| Offered events/s | Acknowledged | Of the peak | Largest node, GB | Largest backlog, GB | CPU steal, s |
| --- | --- | --- | --- | --- | --- |
| 1,200,000 | 1,225,000, catching up | | 1.59 | 0.90 | 42 |
| 1,500,000 | 1,264,000 | 94% | 1.69 | 0.86 | 10 |
| 1,800,000 | 1,328,000 | 99% | 1.81 | 0.94 | 1 |
| 2,000,000 | 1,340,000 | 100% | 1.85 | 0.96 | 1 |
| 2,400,000 | 1,237,000 | 92% | 1.88 | 0.92 | 21 |
| 3,000,000 | 1,310,000 | 98% | 2.36 | 1.08 | 5 |

## The resulting shares

`memory.budget` covers the whole process. Ten times a second, a node divides it:

| Use | Share |
| --- | --- |
| The heap and small buffers | Their present size. The heap starts at 256 MiB and may grow to 2 GiB. It is [shrunk](bugs/small-blocks-exceed-memory-budget.md) if it leaves buffers under 512 MiB |
| Deduplication state, which is part of the heap | New writers are refused with `THROTTLED` at an eighth of the budget, or a quarter of the maximum heap |
| The JVM's native memory | 384 MiB |
| History reads | An eighth |
| The journal and connections | An eighth, which is not enforced; each connection has limits of its own |
| Margin | A sixteenth |
| The containers' tail caches and uploads | The rest, but at most half of the budget and at least 256 MiB |
| Idle buffers | What the others do not use, up to 1 GiB |

The JVM needs about 0.7 GiB by itself, so a node can exceed a budget below 1.5 GiB. A budget above `-XX:MaxDirectMemorySize`, 6 GiB,
is refused. `bin/node.jvm-options` sets that limit and the heap's, and `TIERSTREAM_JAVA_OPTS` overrides them.
