# Grey failures

## Problem

The controller judged a node by its heartbeats alone. `GreyFailureTest` was written first, and gave these results before the change:

| Fault | Result |
| --- | --- |
| One store cannot reach the object store | Appends had waited 27 and 28 s when the test ended |
| The leader's disk hangs | No answer to a status request within 5 s |
| Slow link | The status advised declaring a healthy node lost, or did not answer within 5 s |
| A node cannot receive | Stalls of 4.1 and 6.2 s |
| Outage of the whole object store | No problem in the status |

## Decision

Heartbeats carry a work report, and the voters compare the stores. An absolute threshold cannot tell a slow node from an overloaded
cluster, so each symptom needs another store that does the same work well. [The last section](#the-resulting-rules) has the rules.

Options that were rejected without being built:

- **The node decides by itself.** It cannot tell its own fault from an outage, so an outage of the object store would move every container.
- **A node state in the replicated view.** It changes a stored format, and a slow leader would have to commit its own probation.
- **Commit delay as the only symptom.** With a full inbound link, appends wait in the client, and the few that arrive commit quickly.
  The other owners do see the node's journal replica lag, which is the symptom that fired on separate machines.
- **A write as the probe of the object store.** It costs over ten times as much as a read, and would change a bucket that may belong to another cluster.
- **A second rule for locating chunks, to avoid a slow bucket.** Slices store their key, so choosing a name whose hash selects another bucket needs no format change.

## Wrong guesses

1. **Equal disks lag equally.** After 20 s of saturated disks, one replica finished its backlog later than the others, and its node was
   put on probation in one of two seeds. Slow commits are now ignored for 10 s after most stores had them.
2. **Voters that hear the same heartbeats decide at the same time.** In the checker, with the leader on the slow link and cold JVMs on 8 busy
   cores, they decided up to 9 s apart, the leader changed three times, and a key stalled for 6,937 ms. The voters now adopt each other's decisions, a brief
   gap no longer resets a symptom, and a slow commit is compared by ratio. The same seed then gave 4,812 and 4,808 ms. Waiting 0.5 s instead of 1 s, and
   skipping the checkpoint before the move, gave 4,477 ms. In the 4,808 ms run, the recoveries in cold JVMs took 1.6 and 2.0 s.
3. **A slow follower is harmless.** It missed the leader's heartbeats, did not know of its own probation, and the leader changed. The probable
   cause is its early election, so a voter that owns containers now stands first.
4. **Any voter's status will do.** A voter that received nothing reported the two healthy nodes as down. A client now asks the other voters before it
   accepts a status without a leader.
5. **Advising `declare-lost` only for a node that is down is enough.** A leader on a slow link marked a healthy node down for about a second, and one status
   poll had the advice. It now appears only if none of the awaited nodes runs. That change has a unit test, and was not repeated on separate machines.
6. **A voter can adopt any probation that it does not have.** A paused voter still reported one that the others had ended, and they took it for a relapse and
   doubled it. Combining the reported and the own period also backdated its start. Probations now have a sequence, and a voter adopts only a later one, unchanged.
7. **Another store's success proves that the object store works.** Not when it is saturated; see [failover](failover.md#slow-returns-after-probation-was-added).
8. **A store that cannot reach the object store is not ready.** In an outage of the whole object store, a load balancer would then stop all appends. `/readyz` now
   fails only once the store has lost its containers.

## Separate machines

Three servers with 4 cores, the emulator on a fourth machine, and `bench ingest --endpoints` with 10,000 events/s of 1 KiB on a fifth. They were
virtual machines on a tunnelled network, whose speed varies between runs. Each data directory was a loop-mounted ext4, with a 1 GiB journal.
One run each, as the rules changed; every event was verified, with no violation.

| Fault | Longest stall of a key | Status | After the fault |
| --- | --- | --- | --- |
| One store cut off from the object store, 25 s | 247 ms | `object_store_failing` after 3 s, `node_on_probation` after 6 s, `/readyz` 503 | Healthy after 17 s |
| `fsfreeze` on the leader, 20 s | 142 ms. One `append` command with a named writer took 4.0 s instead of 0.9 s | `controller_disk_stalled` and a new leader after 2 s | Healthy after 18 s |
| Two disks full for 10 s each, in turn, without preallocation | 1,212 ms | `journal_failed` for each, and `controller_log_failed` | Healthy after 4 s |
| 10 Mbit/s on a follower, 90 s | 322 ms; its container returned once | `node_on_probation` | Still on probation 30 s later, when the run ended |
| 10 Mbit/s on the leader, 60 s | 2,376 ms; no container returned | `node_on_probation` | Healthy after about 22 s |
| Whole object store cut off, 25 s | 92 ms; no container moved | `object_store_failing` on all three | Healthy within 2 s |
| Saturation: 150,000 and 200,000 events/s offered | 10.7 and 16.9 s; no container moved | Healthy, except for 2 s of `under_replicated` | |

## Checker

The longest stalls in milliseconds, with all processes on one machine of 8 cores. The fault `slow_link` of seed 14 starts a few seconds after the JVMs.

| Run | `object_store_partition` | `hung_disk` | `slow_link` | `inbound_partition` |
| --- | --- | --- | --- | --- |
| Seed 14, first version | 788 | | 3,353 | |
| Seed 14, first version, again | 602 | 2,401 and 2,059 | **6,937** | 1,707 |
| Seed 14, shared decisions | 306 | 1,898 | 4,812 | 1,278 |
| Seed 15, 5 nodes, 4,000 events/s, shared decisions | | 1,864 and 2,189 | 2,558 | |
| Seed 14, final rules | 1,451 | 2,025 and 2,061 | 4,477 | 1,600 |

The first run ended at a defect of the client: a reader whose credit was overdrawn threw a `NullPointerException` in `TailChannel`.
The complete runs also reported `same_position` once, after the restore: that check did not yet allow for the Kafka offsets that a restore skips.

## Limits

- A node whose link carries over half of the peak rate of any store, but less than its load, counts as saturated and keeps its containers.
- An upload that hangs while reads work counts as failing only after two idle timeouts of 30 s.
- A node with a slower disk than the others can stay on probation for as long as its replica lags by over a second.

## The resulting rules

Heartbeats also say how each store's work progresses, and the voters compare the stores. One that fails at work which the others
complete is put on *probation*: its containers move away, and it stays a journal replica and a voter. `cluster status` names
the node and the cause.

| Symptom | Probation after |
| --- | --- |
| Its commits take over 1 s, and four times as long as those of most other stores | 0.5 s |
| Its journal replica takes over 1 s to sync an entry, while most other stores commit within 250 ms | 1 s |
| Its requests to the object store have failed for 3 s, while those of another store succeed | 3 s |
| It has received a container from a running store, and has not recovered it | 3 s |
| It has received such a container, and is marked down within 10 s | At once |

Probation ends after 15 s without a symptom, or with a restart of the node. That period doubles, up to 8 minutes, whenever
probation starts again within 10 minutes. At most half of the stores are on probation, and they receive containers if no other is up.

Overload causes no probation. A slow store that commits over half of the highest recent rate of any store counts as saturated, and slow commits
are ignored for 10 s after most stores had them. Nor does an outage of the whole object store, since no other store succeeds.
Failed uploads are ignored for 15 s after most stores had failed uploads, or one that was pending for 10 s.

| Other condition | Rule |
| --- | --- |
| The leader's disk has not synced the controller's log for 1.5 s, or the leader is on probation for slowness | Another voter stands for election |
| A node has received no reply to its heartbeats for 1 s | Its heartbeats do not count, so it is marked down |

Kafka and HTTP clients that are connected to a slow node stay slow. Each store reads one small object a second to test its access to the bucket.
