# A stale controller log never leads

## Problem

`declare-lost` of a voter without a leader let any surviving log lead. A salvage then skipped ids and copied the missing streams,
layouts and extents from the containers and journals. Over twenty records in `bugs/` are its faults, and nine were open. Each
fix added a rule, and the rules guessed: two histories left the same bytes in the containers.

The salvage also ran when nothing was lost. After a power cut with two intact logs of three, the declaration moved the next stream id from 5 to
1,048,576 and switched `RollbackGuard` off.

## Options

| Option | Result |
| --- | --- |
| More stored evidence: tombstones, seals on the replicas, a nonce in every id | Tombstones were built, and closed one case of four. Each open entry needed another format change. |
| Salvage only if a majority is lost | Fixes the ordinary power cut, and keeps all nine entries. |
| **Refuse, and recover offline** | Chosen. `tier-journals` moves the untiered events to the bucket, and a restore takes it over in a new generation, whose ids cannot collide. |

The cost is that a cluster which has lost only its controller's log needs a restore, and so loses its tokens.

## Rules

1. `VoterRecovery` counts lost and empty voters together. If they are a majority, it refuses the declaration and keeps waiting. A first start needs all voters.
2. A declaration changes no id and overrides no guard.
3. One lost and one old voter of three are a majority too, which the voters cannot see. So after a declaration, and [before its election](bugs/refused-declaration-overwrites-log.md), `RollbackGuard` needs the position of
   every member that is not lost. `LossDeclarations` ends that when the node receives a later position. Ending it at the next election was wrong,
   since the elected voter may never pass its guard.
4. `Recovery` stops if a replica has entries of an epoch that the extent list lacks.
5. The leader suspends a lost voter ([record](bugs/declared-voter-awaited-after-restart.md)).
6. After a start of all stores, containers and `CatalogGate` wait for the comparison with the bucket.

`SalvageReplay` and `SalvageState` remain, about 350 lines, because a stored log must give the state that it gave before, also where a salvage
refused a command. A log whose salvage is unfinished opens, and does not lead.

## What the bucket must confirm

Rule 6 came from the simulator. `DirectoryRollback` copies directories under load, and restarts the cluster from them. In 4 of the first 14 runs with all
directories old, clients got wrong answers. Two reads ended early, before the containers' first check of the bucket. Two got
`STREAM_NOT_FOUND`, also after the stores had reported `bucket_diverged`. A container was already reported as not ready until that check, but served requests.

The same rule covers voters that start with empty disks, such as the removed founders of a running cluster. Their disks, settings and messages equal those of a
first start, so only the bucket or an operator can tell. They listed no streams, and during an outage of the object store they accepted streams and events.

| Option | Why not |
| --- | --- |
| A command that formats the first directories, as in Kafka | Exact, but every deployment needs a further step, and a script that repeats it has the fault again. |
| Refuse every stream request until the bucket is checked | A power cut during an outage of the object store would stop appends. |
| **That, without a limit only for a cluster that has never had a stream** | Chosen. Such a cluster has nothing to keep available. |

The first timeouts ran from the election and from a node's first view, and [expired before any comparison](bugs/late-journals-skip-bucket-check.md) if the journals started late.

## Limits

A model reviewer wrote both proofs. Another has checked them, refuted one case and narrowed the rest. Each gives two histories that leave the running nodes the same disks, clocks and messages, with a silent writer.
A copy of a block device at the time t equals that device after a power cut at t.

### All directories are old

The manual promises that two replicas acknowledge an append without the bucket, and that a cluster answers after a power cut, also during an outage of the object store.

- **H1.** All nodes lose power at t, and start at t + d.
- **H2.** All disks are copied at t. The object store fails at t. The cluster acknowledges an event e and loses power. The copies start at t + d.

| Condition | Why H1 and H2 are equal |
| --- | --- |
| The bucket has nothing later than t | Nothing else is outside the copies. |
| The object store answers no node | H1 must answer after a finite time, and the outage can be longer. |

So every system answers in H2 as in H1, without e. The proof needs some finite wait for the object store, and fixes no length. The product's is 10 s, [also if the first checks fail](bugs/first-failed-check-hides-rollback.md).

**Refuted:** a third condition, that only a container which does not recover has later objects. Its histories are equal too, but nothing promises an answer in H1.
After a restart of a majority, the guarantees let reads and appends wait for an absent node, and the brief lets them be delayed. While the bucket answers, a system can therefore wait
for every container, without a timeout. The product now does: [late-container-hides-rollback](bugs/late-container-hides-rollback.md).

### One voter is old and one is lost

The manual promises that appends continue without one node and without the object store, which needs a failover, and that one declaration ends the wait for a destroyed voter.
The cluster has three nodes, the voters A, B and C.

- **H1.** All nodes lose power at t. C is destroyed. The others start at t + d, and C is declared lost.
- **H2.** A loses power at t, the object store fails at t, and B's disk is copied at t. B and C commit a change, such as the failover of A's containers. Both lose power, and C is destroyed.
  A and the copy of B start at t + d, and C is declared lost.

H1 must lead, so H2 leads without the change. No system therefore detects a change that no surviving disk has, and none can ensure that a disk beyond a majority has it.

**Corrected.** The first version stalled the disks of all further nodes, although nothing promises progress then, and it omitted the bucket, which could have held the change.
So the proof does not cover a change that a healthy surviving node could have saved before its confirmation. The leader now waits for those nodes:
[unsaved-position-hides-old-log](bugs/unsaved-position-hides-old-log.md).

### Others

- Rule 4 sees only the listed replicas of an unsealed extent, and no later extent of the same epoch. It supplements rule 3.
- The simulator's consensus has one log, so rule 1 is tested only on real Ratis and real processes.
