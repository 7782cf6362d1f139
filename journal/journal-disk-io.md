# Journal disk I/O

**Problem.** One node should take 2 GB/s on tmpfs, three replicas should take 600 MB/s each on one disk, and a commit at light
load should take about 2 ms. Start-up must stay near a second with a capacity of many GiB.

## System calls

A C program wrote one file sequentially with direct I/O, syncing each write. Machine: 32 vCPUs, ext4 on a virtual disk, Linux
6.18, load average below 2. Ranges are over three runs; tmpfs is one run.

| File state, sync method | 16 KiB: p50 ms | 1 MiB: MB/s | 1 MiB on tmpfs: MB/s |
| --- | --- | --- | --- |
| Appended to, `fdatasync` | 0.26-0.34 | 1,408-1,847 | 1,708 |
| Sparse, `fdatasync` | 0.24-0.28 | 1,531-1,841 | 1,769 |
| `fallocate`, `fdatasync` | 0.22-0.25 | 1,489-1,638 | 6,455 |
| Written before, `fdatasync` | 0.17-0.18 | 2,025-2,458 | 3,920 |
| Written before, `O_DSYNC` | 0.14-0.16 | 2,227-2,453 | 4,177 |
| Written before, buffered, `fdatasync` | 0.17-0.18 | 283-631 | 4,148 |
| Written before, 2 writes in flight | 0.21-0.23 | 2,598-2,898 | 3,765 |
| Written before, 4 writes in flight | 0.32-0.39 | 3,343-3,597 | 3,267 |

- **No preallocation.** The guess was that `fallocate` is needed. On ext4 it gains almost nothing over appending: the first write
  to an extent still changes metadata. Only extents that were written before are faster. Zero-filling would double the writes of the
  first pass to save 0.1 ms, while recycling gives the same state for free, so files grow by appending and the lowest free one is
  reused first. On tmpfs the first pass pays for page allocation, and stays under 2 GB/s until files are recycled.
- **`O_DSYNC`.** One system call instead of two, and 6-21% less latency for small writes in each run.
- **One write in flight.** Four give half as much throughput again, but double the latency, gain nothing on tmpfs, and allow
  several torn batches, so that a torn tail could no longer be told from corruption. One already exceeds the target.
- **Batches of 2 MiB.** In the pipeline below, 1 MiB was not distinguishable from 2 MiB (1,553 and 1,825 against 1,839 and 1,772 MB/s).

## The whole journal

Three replicas and 12 logs in one JVM over loopback TCP, open loop, 5 s after 3 s of warm-up. **Other work kept the machine at a
load average of 36-81 on 32 vCPUs and used the same disk**, so these figures are lower bounds and their latencies mostly measure
the scheduler. None of the three targets has been demonstrated; they need a run on an idle machine.

| Load | Committed MB/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Disk, 5 KB entries, 20 MB/s | 20, 20, 20 | 1.9-2.6 | 6.8-10.4 |
| Disk, 20 KB entries, 300 MB/s, new files only | 300 | 2.8 | 8.3 |
| Disk, 100 KB entries, 600 MB/s | 428, 505, 536, 545, 574 | saturated | saturated |
| tmpfs, 200 KB entries, 2,000 MB/s | 536, 1,226, 1,753, 1,772, 1,839 | saturated | saturated |

At 600 MB/s the disk was the limit: three `dd` processes with 2 MiB synced direct writes got 354-572 MB/s each between those runs.

**The first version left the disk idle.** The event loop submitted each batch when it saw the previous one complete. Under load
that waits for a whole loop iteration, and the write thread was busy only a third of the time. Now full batches queue on the I/O
thread, which still writes them one at a time. Alternating runs on tmpfs: 1,235 and 1,056 MB/s before, 1,839 and 1,772 after.

The next limit is the replica's event loop, at 0.64-0.85 of a core near 1,800 MB/s. In a profile of the first version, copying
into the aligned buffer was over half of its samples and CRC32C about a quarter. Moving the copy to another thread is untried.

**Start-up**, for three replicas at once in a cold JVM, until the first logs had recovered: 369-424 ms with empty directories and a
capacity of 64 GiB; 774-939 ms with 2 GiB of 20 KB entries in each (page cache bypassed).

## After a failed sync

With buffered I/O, the pages of a failed write can stay readable without being dirty, so the sync at the next start did not write them. The
replica then reported an entry that a power loss removed. `SimulatedDisk` now models this, and `ReplicaRestartTest` reproduces it for a batch and
for the manifest. Evicting the files with `posix_fadvise` is only advice, and needs a native call. Writing all files again would make start-up
as long as the journal is large. The first error stops the disk, so only a file's last batch and one manifest copy can be affected, and
start-up writes those again.

## Huge pages for batch buffers

The virtual disk takes 254 memory segments in a request, so a direct write from small pages is split. Three C writers, three rounds, in MB/s each:
1 MiB writes gave 348 to 503 from small pages and 547 to 912 from huge ones; 256 KiB writes 199 to 345 and 329 to 490. Batch buffers now use huge pages.

## The resulting rules

### On disk

| File | Content |
| --- | --- |
| `lock` | Locked while a node uses the directory |
| `manifest-0`, `manifest-1` | Two copies of: format version, cluster id, the last 1,024 incarnations, each container's fence and log start, and the data files in use |
| `data-NNNNNN` | Batches, and a footer once the file is full. A file is about 1/32 of `journal.capacity`, at most 64 MiB |

A **batch** is one synced write of up to 2 MiB: a header, the payloads, a directory with each entry's identity and checksum, and
padding to 4 KiB. An entry that does not fit is split across batches and files. The **footer** repeats the directories of the
whole file, so start-up reads only footers and the few files without one. `BatchFormat`, `Fragment` and `Manifest` give the byte
layouts.

- A file is reused as soon as all its entries are truncated. A new file is created only when none is free.
- Each use of a file has a random generation in every header, which tells new batches from old content.
- Batches are written one at a time. An invalid last batch is a torn write, unless the manifest records it as synced. Any other
  invalid batch is corruption.
- 1/16 of the capacity, between 16 MiB and 512 MiB, is reserved for recovery. Appends wait when the rest is full. Repair stops
  at 7% of the rest, or [at 20%](bugs/repair-takes-high-priority-space.md) if the missing copy may return.
- Writes use direct I/O and `O_DSYNC`; buffered I/O where the file system has no direct I/O.
- Start-up writes the manifest and the last batch again, because after a failed sync they can be in the page cache only.
- Any I/O error takes the replica out of service, and so does a directory of another cluster or format version. The node loads the
  directory again after 0.5 to 4 s, as a new incarnation, until that succeeds with 16 MiB free. Its containers keep running.
- A replica that completes no write for 2 s keeps its role, and owners commit without it. Both cases are reported as `journal_failed`.

### Limits

- The capacity is at least 128 MiB. At start-up it is lowered to what the file system has free, less 256 MiB, but not below that minimum.
- On Linux, start-up reserves the capacity with `fallocate`, up to `journal.max-preallocation`, so other files that fill the file system do
  not stop appends. It leaves a tenth of the file system free. Files beyond either limit grow as they are written, and so can fail.
- Stored payloads are verified when they are read, not scrubbed. A damaged copy in the active extent is repaired after the next roll.
