# A second, independent checker

`bench chaos` and the simulator share assumptions with the system, and reach it only through the Java client. A model that had
written none of them wrote `bin/check-promises` from the documents. It treated a caveat that excuses a wrong result as a defect.

## Design

- **One writer for each key.** A failed writer's replacement takes new keys. So the stored events of a key are always a prefix of the
  sent ones, and a correct read is one run of indexes for each key. The record keeps runs, and the check needs only their ends.
- **Bytes follow from the stream, key and numbers**, so every interface verifies them without a copy.
- **A delivery confirms an event** like an acknowledgement. Every later read must then have it.
- **Partitions through proxies.** Each process has its own hosts file, which maps another node to `127.1.SOURCE.TARGET`. Network
  namespaces would drop real packets, but need privileges. A proxy accepts connections during a partition, so connect timeouts are
  tested only on separate machines.

## Defects

Both are fixed in cb4e19a. Neither lost an event.

| Defect | Found by | Fix |
| --- | --- | --- |
| The SQL view had gaps within a key, when a successor was tiered before its predecessor. The documents excused it | The first full run, and five more | The view ends at a cut: `TieredCut`, `AdminOperationsTest` |
| A cut-off voter gave new clients a deleted stream of the same name, or the start before a truncation | A caveat in the documents. Then `DATA_EXPIRED` for a new stream on five machines, and simulator seed 236352 at 5e4434f, in which a reader got the deleted stream's event. The truncation case was seen in no real run | Opening needs a quorum: `StaleLayoutTest` |

For the view, a single end time was considered first: the oldest untiered event. A slow clock would then hide flushed events, so the
cut is by position.

The second fix costs a Raft barrier for each opened writer, which was not measured by itself, and new clients wait without a quorum.
Its first version also made `describeGroup` wait, which `GroupScenarioTest` rejected. An existing group now proves that the layout's
stream exists.

## Runs

On 16 cores that were shared with builds, at a load average of 40 to 100. One recovery took 90 s there.

| Commit | Seed | Options | Faults | Events | Violations |
| --- | --- | --- | --- | --- | --- |
| Before 5f13c5f | 1 | `--rate 5000` | 22 | 1,709,157 | 2 in the SQL view; 6 false |
| Before 5f13c5f | 2 | `--rate 8000` | 16 | 2,866,477 | 0 |
| Before cb4e19a | 3 | `--rate 2000 --faults isolate` | 10 | 242,413 | 1 in the SQL view |
| Before 1ced07c | 4 | `--rate 2000 --faults isolate` | 2 | 180,174 | 1 false |
| Before 1ced07c | 5 | `--rate 4000` | 12 | 1,191,278 | 13 false |
| 1ced07c, before a rebase | 6 | `--rate 5000 --nodes 5` | 23 | 1,738,952 | 0 |
| a185451 | 7 | `--rate 12000` | 19 | 3,869,684 | 0 |
| 8e71a09 | 8 | `--rate 30000`; default journal, memory and windows | 14 | 6,736,785 | 0 |
| 8e71a09 | 9 | `--rate 3000`; partitions, pauses and lost responses | 12 | 450,646 | 2 false |
| 9a48e75 | 10 | `--rate 8000 --nodes 5`; 5 replicas | 12 | 2,037,639 | 0 |
| 977d63c | 7 | `--rate 12000` | 18 | 3,125,805 | 0 |
| db26c90, before a rebase | 9 | As above for seed 9 | 13 | 467,745 | 0 |

On other machines, at 5e4434f: seeds 181, 182, 191 and 192 had 19 violations, all in the SQL view, and seed 77 on five machines had the
stale layout.

At d300840 there was no violation: seeds 281, 282, 291 and 292 on 8 cores, seed 31 at 100,000 events/s, and seed 77 on five machines.

The false ones were errors of the checker. HTTP spells error codes in lower case. A manual merge is rightly refused after an automatic
one has removed the boundary. A client that read one key of a batch left offsets unobserved, which looked like holes.
`HttpURLConnection` repeats a POST after a lost response unless it is in streaming mode, as a mock server confirmed. That explains the
one duplicate, of an append without a writer id during the fault `lost_responses`.

At b6c4c88, seed 291 had such a duplicate too, and seed 281 reported two events that were sent after their segment's seal. The checker took a segment for
sealed if `scaleStream` returned a layout without it. A split at an existing boundary seals nothing, and its result can include a pending automatic
epoch. The checker now infers seals from the request (0cc2800). The record was not kept, so this cause is inferred; both events were read once and in order.

In four runs, the clients took 48 to 66 s to finish on a healthy cluster, instead of about 10. A reader group member that never left
was suspected, but none was seen, and the cause is unknown. The checker now logs its slowest client.

`--seconds 240 --rate 4000 --secure --seed 1914860844` violated `progress` on 10 cores that it shared with other clusters, at a machine load average of 120.
After `kill_all_with_corrupt_disk` every stream accepted appends, and in the end the leader reported a healthy cluster, but the other two nodes
did not answer `/v1/cluster` within 5 s. The controller lost its leader several times. CPU starvation is the inferred cause: without the other
tests on its cores, the same seed passed 10 faults.

That run also reported a gap in the Kafka offsets of each of six partitions, which was an error of the checker. The Kafka offset of a
natively appended event is known only after a Kafka consumer has read it, and the run skipped its final reads. Beyond the group's position,
only producers and short tail reads had reported offsets. The first gaps sum to 233,068, and the group had received 271,674 records with
repetitions, which fits. The record was not kept. Since 88c4df2, such a run reports its unfinished reads under `progress`, and complete
runs check gaps as before.

### After the last fixes

Another model that had written none of the code ran these with `--seconds 480`.

| Commit | Seed | Options | Cores | Faults | Events | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 5e54c4c | 1085854543 | | 10, then 16 | 22, of all 21 kinds | 4,630,155 | 0 |
| 5e54c4c | 600407722 | `--secure` | 10, then 16 | 15 | 4,567,005 | 0 |
| 5e54c4c | 1617842476 | `--nodes 5` | 10 | Stopped after 100 s, in its first fault | | Not checked |
| 88c4df2 | 1617842476 | `--nodes 5` | 16, then 32 | 24 | 4,683,271 | 0 |

Three runs and two builds raised the load average of 32 cores above 150, so the third run was stopped and later repeated alone.
Two runs still had about 125, and one on 16 cores about 60.

In the secure and the five-node run, the last `java-reader` finished 87 and 66 s after the stop signal; the limit is 120 s. One untested
explanation is a paced read without an end time: each reopening from a cut extends its tail, and it then replays its lag at 5 times the
original speed. A stall of the reader is not excluded.

## Not covered

The checker injects no wrong clock, full disk, failed sync, loss of unsynced writes or damage to the bucket. It sets no quota, does not
compare priorities, and checks rights and revocation only on the native and HTTP ports. The guarantees name other tests or runs for these.
Gaps in offsets are checked only in streams that cannot expire.

A search of the tests found none for these statements of the guarantees:

- A Kafka group's offsets last for 30 days. No test reaches the time to live of a table.
- The rates of monotonic clocks may differ by a sixth. The simulator changes only the offsets of wall clocks.
- An old Kafka retry gets offset -1. The checker accepts that offset, but does not provoke it.

## Workload, options and the runs of release 0.1.0

```
bin/check-promises --seconds 360 [--seed N] [--rate 10000] [--nodes 5] [--secure] [--faults isolate,old_disk]
bin/check-promises --seconds 600 --endpoints HOST:PORT,...     # injects nothing; you do
```

The checker shares no code with the benchmarks or the simulator. It records what the Java client, the CLI, HTTP, Kafka's Java
client, `kcat` and DuckDB send and receive, so `kcat` must be installed. Its streams are ordered, hashed, partitioned, truncated, recreated,
and limited by age or size. The hot region moves, the rate has bursts, events have up to 1 MiB, and some keys and values are null or empty.
It then prints a line for each promise, and exits 1 after a violation. The record takes about
60 bytes of memory for each event. Its own `HistoryCheckerTest` shows that each kind of violation is detected.

| | Local cluster | `--endpoints` |
| --- | --- | --- |
| Faults | Rounds of the 28 kinds in `--help` | Yours. Start after `load started`, end each within 100 s, and heal all before `--seconds` have passed |
| Nodes | A 128 MiB journal, and background intervals of seconds; `--set` overrides them | Need `security.enabled=false`, a `kafka.port`, and clocks within 2 s of the checker's |
| SQL | Checked | Not checked |
| TLS, rights and revocation | With `--secure` | Not checked |
| At the end | Reads every stream, destroys all nodes, restores from the bucket, reads again and deletes the streams | Reads every stream before and after a flush, and leaves the streams `check-*` |

For a machine without Maven, run `bin/check-promises --help` in a checkout, copy `bin/` and `target/checker/`, and set
`TIERSTREAM_CHECKER_DIRECTORY` to the copy of `target/checker`. [`journal/checker.md`](checker.md) lists the runs.

### `bench chaos`

```
bin/tierstream bench chaos --duration 30m [--nodes 5] [--set journal.replication-factor=5] [--seed N]
bin/tierstream bench chaos --duration 10m --endpoints HOST:PORT,...     # injects nothing; you do
```

It runs 64 writers whose hot region moves, a writer that keeps restarting, tail readers, a reader group, reads with random bounds and
filters, and random splits, merges and flushes. At the end it flushes both of its streams and reads them again.

On its own cluster it injects one seeded fault after another, with a 128 MiB journal so that an outage fills it. After each fault, the
cluster must be healthy and every client must make progress within 60 s. An error that is not retryable, a failed reader and a node
that exits by itself are violations too. After a violation it exits 1, and keeps the node logs in `log_directory`.

A seed fixes the faults, but not their timing relative to the cluster. The default 5,000 events/s use about 3 GB of disk in 30 minutes.
A kill keeps the page cache, so only a real power loss tests syncs.

### Results

None of these runs had a violation. [`journal/chaos.md`](chaos.md) and [`journal/checker.md`](checker.md) list all runs,
the defects found, and a workload that has failed the 60 s progress limit.

| Check | Machines | Faults | Events |
| --- | --- | --- | --- |
| `bin/simulate --seeds 100000` | Simulated | | |
| `bench chaos --duration 30m` | One with 8 cores | 119 | 9,468,002 |
| `check-promises --seconds 480` | One, on 10 to 16 cores | 22 | 4,630,155 |
| `check-promises --seconds 480 --secure` | One, on 10 to 16 cores | 15 | 4,567,005 |
| `check-promises --seconds 480 --nodes 5` | One, on 16 to 32 cores | 24 | 4,683,271 |
| `check-promises --seconds 400 --endpoints ...`, with buffered I/O | Five with 2 cores, and a client | 7 | 4,122,729 |

The slowest recovery in the chaos run took 17.3 s, from the end of a fault until the cluster was healthy and the tail readers had caught up.
That includes JVM starts.

The five machines had two symmetric partitions and a one-way one, power loss of one node and twice of all nodes, and the replacement of a voter's
machine. Power loss discarded unsynced writes.

## The check of `f356fac3`

`bin/check-promises --seconds 780 --secure --rate 4000 --seed 2701` ran on 10 cores, with 27 faults, 3,191,887 events and 9,294 segments. It found no violation.
The run ended before the fault `repeated_kills`. Clusters of both releases, with untiered events, cuts, groups and tokens, were upgraded and then restored on separate processes.

## The features of format 4

A model that wrote none of the product added lookups of latest events, prefix topics, DeleteRecords, a declared column, cursors and `--bulk-rate`.
[The list of promises](promises.md) says what each covers. The additions had two errors of their own. A lookup may return an event during its grace period, which the first
version reported as a violation. The correction of that then truncated without the admin right, so secured runs could not finish.

All runs shared their cores with other clusters and builds, at load averages of 100 to 260. None showed a lost event or a wrong answer.

| Options | Cores | Faults | Events | Result |
| --- | --- | --- | --- | --- |
| `--secure --rate 4000` | 10 | 0 | 68,219 | `progress`: a client did not connect within 10 s |
| `--secure --rate 3000` | 10, of which it got about 3.5 | 2 | 755,175 | `progress`: unhealthy 120 s after `object_store_outage`; the control loops waited up to 1.8 s for a core |
| `--rate 600 --bulk-rate 10000` | 10 | 2 | 111,593, and 849,607 in bulk | No violation, through the restore |
| `--secure --rate 3000` | 10 | 6 | | Stopped without a report. `slow_link` stalled keys for 8.5 s |
| `--secure --rate 3000` | 8 | 10 | 1,859,950 | No final reads, because of the missing right. `slow_link` stalled keys for 13.1 s, and a healthy node was put on probation |
| `--secure --rate 3000` | 9 | 9 | 1,465,624 | No final reads, likewise |
| `--secure --rate 3000` | 9 | 7 | | Stopped without a report, after `table_behind` had delayed it for 3 minutes. `early_terminate` stalled keys for 27.9 s: the first node took over 20 s to start again |
| `--rate 3000 --bulk-rate 1050000` | 26 | 5 | | Stopped without a report. By the bucket's growth, about 420,000 events/s passed the proxies |

A lack of CPU is the inferred cause of the stalls; these runs do not prove it.

Without proxies, `--endpoints --rate 1000` ran beside `bench ingest` at an offered 500,000 telemetry events/s, on 26 cores. A script killed, paused, cut off and slowed a node, and restarted one with an old and one
with an empty disk, without a delay between the faults. There was no violation in 132,876 recorded and 62,745,647 bulk events. 460,664 were acknowledged a second, at a median latency of 22 s.
An earlier attempt at 1,050,000 was abandoned after a paused node shut down as on a signal. That coincided with the exit of the launching shell, and did not recur in a session of its own.

Sequential random comparisons with a model, on one node, found nothing either. Eleven seeds of 30 steps mixed appends, scaling across partitions, truncations, DeleteRecords
and changes of the partitions, and compared topics, prefix topics, seeks and latest events after each step. Five more added kills and restores. Thirty streams of 30,000 irregular
JSON values were compared at the tail, in both storage forms, through Kafka and in DuckDB. Kafka's administrative requests for a prefix topic are refused, most with `UNKNOWN_TOPIC_OR_PARTITION`.

## The check of `58977f3d`

The 32-core machine lost 5 to 30% of its CPU to other tenants. No run showed a lost event or wrong bytes. These are all runs, in order; the secured ones had `--rate 3000 --rounds 1`.

| Run | Cores | Faults | Events | Result |
| --- | --- | --- | --- | --- |
| `--endpoints`, beside 1,050,000 offered telemetry events/s | 32 | Kill, pause, cut-off, slow link, old disk, empty disk | 240,018, and 155,973,985 in bulk | No violation. **Only 610,000 a second were acknowledged**, at a median of 56 s, which is less than half of the highest rate |
| Secured, group 1 | 10 | 10 | 1,309,420 | **`bounded_stall`**: 5.8 s for `hung_disk`. **`progress`**: a lookup of latest events took over 2 minutes, so there were no final reads |
| Secured, group 2 | 11 | 9 | 1,145,987 | No violation |
| Secured, group 3 | 11 | 6 | | Stopped without a report, after it had waited 3 minutes for a healthy status, which showed `table_behind` |
| Secured, group 3 and `hung_disk` | 32 | 10 | 1,193,076 | **`group_delivery`**, [below](#a-member-that-left-at-the-end). `hung_disk` stalled keys for 3.2 s |
| Secured, the rest of group 1 | 32 | 9 | 821,119 | No violation |

The three groups ran at once, each on fewer cores than the 18 that one run then used alone. The last two runs repeated the faults of the failed ones with more cores and new seeds, and overlapped for four minutes.
So a lack of CPU is the probable cause of the stalls, but is not proven. The checker's nodes share its session, where [background threads at nice +10](thread-priorities.md) yield to every client; that may have added to them.

### A member that left at the end

The Kafka group of the ordered stream ended without an event from three minutes earlier. Its thread had finished one second after the stop signal, without reaching the tail. By the code, only one path allows that:
the member had left at its random time, the signal came while it was closing, and the loop did not start another. The loop now continues until the group has reached the tail. That correction has not run under faults.

A second model could not refute that path, and found the corrected loop as strict. **The run remains inconclusive.** The final native and Kafka readers of that stream received every event, and the group had no gap
before a later delivery. But its first missing event was confirmed during `full_disks`, and the run cannot tell a slow group from one that had stalled there, or had committed past its records. The checker also reports
only a read's first violation of each promise. In other runs, the last Kafka group needed up to 98 s after the stop signal. The next step is group 3 again, with the corrected loop.
