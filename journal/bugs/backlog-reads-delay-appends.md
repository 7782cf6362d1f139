# Reading a tiering backlog delays appends

**Fixed.** Appends were late, and none was lost. **Found by** `bench failover --faults kill,pause --rate 800000 --payload telemetry`.

**Symptom.** When the object store's cap was lifted on a backlog of 15 GB, journal syncs took up to 700 ms and appends up to 4 s. That run was not repeated, so the
causes below are those of smaller runs.

**Causes.**

1. A read that took longer than a fixed 25 ms, plus 10 ms for each MB, was also sent to the next replica. Once the disks were saturated every read took that long, so
   up to three replicas served it, and the disks stayed saturated. The wait is now at least three times the duration of the log's last read, and at most half of the replica timeout.
2. A replica has one write in flight and had up to 16 reads of 4 MiB, so on a saturated disk each write waited behind all of them. `ReadWindow` now limits the bytes being read, and shortens
   reads to fit. It grows from 512 KiB while writes take at most 2 ms and a quarter longer than beside one such read. A replica without writes has no limit.
   A recovery's reads go first and ignore the window. A request does not say what it is for, so the replica infers it: the read is of an earlier epoch, and it has no entry of the owner's.

In the simulator, with disks of 40 MB/s, appends of 20 MB/s and a backlog of 516 MB, in the first 16 s after the outage:

| Version | Longest append in each 2 s of the drain | Read from disks | Remaining backlog |
| --- | --- | --- | --- |
| Before | 0.9 to 2.8 s | 1,648 MB | 231 MB |
| With the longer wait | 0.2 to 1.4 s | 658 MB | None after 12 s |
| Also with a limit on the read rate (not adopted) | 0.3 to 0.8 s, and up to 1.1 s with another seed | 723 MB | 160 MB |

On processes, with 40,000 random events/s, `memory.budget=1GiB` and a backlog of 3.1 GB, the nodes read 15.2 GB from their disks before the change and 6.7 GB after it.
The drain took about 50 s and 20 s. These are single runs on a machine with a load average of 140 to 210, which also affects the times.

**Failed attempt.** While a container's commits took over 10 ms, its uploads read at most 1.5 times its appends, and 256 KiB in each commit time. That gained little, and would slow the drain
wherever commits are slow for another reason. A first version used the age of the oldest uncommitted event and gained nothing: a writer that awaits its results leaves none just after a commit.

**With the window.** `BacklogDrainTest` has the same rates and an outage of 8 s. The longest append in each 2 s of its drain is 205, 155, 63 and 15 ms, and all 161 MB have been read within 6 s.
The window has not run on processes with a saturated disk.

**Rejected.** A fixed limit. A read of scattered entries makes one small request at a time, so a limit that protects a slow disk would leave a fast one idle.

**Also seen.** With 150,000 telemetry events/s, a backlog of 8 GB caused no disk read at all, because its chunks fitted in the upload memory. When they completed together, one iteration of a container's
loop took 133 ms of CPU, mostly in a step of `WindowUpload`, which commits all complete windows. That was not changed.

**Tests.** `SlowReplicaTest.readsFromEquallySlowDisksGoToOneReplicaAfterTheFirst` covers the first cause, and `BacklogDrainTest.readingABacklogLeavesTheDisksEnoughTimeForAppends` the second.
