# Power cuts on separate machines

**Question.** The append and sync paths have changed since the last test on separate machines. Is an acknowledged event lost when one, two or all three servers lose power
under load, also while syncs are slow? A kill keeps the page cache, so one machine cannot answer this.

**Plan.** Three servers of 4 cores, and a client machine that runs the S3 emulator and never loses power. Test direct and buffered journal writes, and a control without syncs, which must lose events.

**Answer.** None was lost in 34 power cuts, with 46 million events. Both controls lost events.

## Method

A cut kills the processes of a virtual machine without closing their connections, and discards its unsynced writes. The nodes restart 2 to 10 s later. The machines' speeds vary.
Some cuts hit all servers while one was still down, and one came 6 s after a restart. The two cuts of a pair were 0.5 to 4 s apart. Two loads ran together:

```sh
bin/check-promises --endpoints ... --seconds N --rate 4000 --seed 3801     # Java, CLI, HTTP and Kafka clients
bin/tierstream bench ingest --endpoints ... --payload telemetry --rate 40000 --writers 16 --warmup 4s --duration Ns --seed 3802
```

The second verifies each event at the tail, and again from the bucket. The nodes had `journal.capacity=2GiB`, `controller.retention-grace-period=3s` and no security.
A cap of 400 disk operations a second raised the median sync from 5 to 38 ms, which widens the time in which a write is not yet durable.

| Commit | `journal.direct-io` | Disk cap | Seconds | Cuts of one, two, three servers | Checker's events | Bulk events | Lost | Longest stall of a key |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `6703f180` | false | None | 300 | 3, 2, 6 | 1,206,616 | 12,117,997 | 0 | 19.7 s |
| `6703f180` | false | Throughout | 260 | 2, 1, 4 | 1,042,220 | 10,518,231 | 0 | 14.3 s |
| `ea9fe422` | true | Second half | 240 | 2, 1, 5 | 1,032,340 | 9,718,233 | 0 | 21.1 s |
| `8259875f` | false | Second half | 240 | 2, 1, 5 | 1,055,269 | 9,718,233 | 0 | 14.0 s |

Every restart recovered without an operator, and no node logged an error. The first two runs had Java producers in place of the checker's `kcat`, which the machines lacked.

## Controls

Both are `ea9fe422` with buffered writes and without `O_DSYNC` in `LockedDirectory`.

| Control | Cuts of all servers | Result |
| --- | --- | --- |
| Appends are never synced | 1 | No container recovered. Status named the journal data of all three nodes as lost or damaged. |
| A thread syncs every 300 ms, so acknowledgements precede syncs | 2 | The cluster recovered and was healthy, without 4,466 of 2,521,409 acknowledged bulk events. The checker reported 688 violations, `durability` among them. |

The first shows only that a cut discards writes. The second shows that both loads detect a short and silent loss.

## What this cannot show

- These cuts keep `O_DIRECT` writes, synced or not, since no volatile disk cache is modelled. So the run with the default, direct I/O, tests recovery and the other files, but could not detect a missing sync.
  Both modes open their files with `O_DSYNC`, in one expression, and the buffered runs test that flag.
- No 4 KiB block is torn, and any sync saves all earlier creations and renames. The simulator tears writes.
- The load was far below the highest rate, and the object store never lost power.

## One violation, of a wrong check

The last run reported `expiry` once: a lookup of the latest events, on the stream with a size limit, returned an event from before the stream's start time. That run was the first with the check of lookups.

A limit moves the start time, and the events before it expire one to two grace periods later. A lookup filters by the start time of its cached layout, and the container by the expiry time.
So a lookup can return a key's last event during the grace period, as the manual permits, while the checker took the start time for the expiry.
`GracePeriodTest.latestEventBeforeTheStartTimeCanBeReturnedOnlyUntilItExpires` reproduces that. The run did not record the expiry time, so it is the probable cause and not a proven one.
The checker now compares a lookup with the confirmed expiry time, and every other read with the start time (`ff08e76d`). A second model tester reviewed that, and found that a reported expiry time could excuse an early expiry (`9e41b1db`).

## The final code

**Question.** Journal truncation, the replicas' read timeouts, pacing and producer leases changed after those runs. Does the last plan still lose nothing at `c039c51c`, and does the corrected check of lookups pass?

**Answer.** Yes. The same eight cuts on new machines, with buffered writes, lost none of 1,007,659 and 9,718,233 events, and neither load reported a violation. The longest stall of a bulk key was 12.2 s.
