# Journal protocol

**Problem.** A container's log must keep every committed entry through any minority of crashed, wiped, rolled-back or corrupt
replicas, recover after a power loss of all of them, and change owner in a small part of 500 ms whatever its backlog.
[The last section](#the-resulting-rules) describes the result. This file records where it differs from the starting design, and why.

## Replicas know nothing about extents

The starting design stored entries by extent, and had each replica accept only a gap-free prefix of one. That has three costs.
A roll rewrites the uncommitted entries to replicas that already have them. A replica whose connection was reset cannot rejoin
without a roll, which needs the controller. Repair and a damaged entry both need holes anyway.

An owner never writes two values at one index, so (container, owner epoch, index) already identifies a value. Replicas store
that key and report index ranges; only one session must be gap-free. Recovery is unaffected: a committed entry is on a majority
of some unsealed extent, sufficient answers intersect that majority, so the union of the answers contains it. In return:

- a replica that stays across a roll keeps its connection and receives nothing twice;
- a reset connection resumes at the commit index with no controller;
- any node's copy is valid, so a sealed extent's replica list is only a hint, and repair needs no state between rounds.

## Other decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| How does recovery avoid the backlog? | Each entry carries the commit index, and only entries beyond the greatest one are copied | Making the whole run durable on a majority: after a roll to two replicas and the owner's death, that copies up to a whole extent |
| How does a replica know that it is wiped? | Its manifest lists its incarnations. An extent that names another gets "unknown" | A disk identity in the controller: one more protocol, and it misses a copy taken before the incarnation started |
| Which incarnation does an extent name? | The one returned by an open session | The one in the cluster view. It can be published before the disk records it; a power loss then makes every replica "unknown" for ever |
| Is a replica with one bad entry "unknown"? | Only if the entry is at or beyond the recovered end | For the whole epoch: one old bit flip would make the next node failure block recovery |
| An extent update with unknown outcome | Whole list, one version in flight, repeated until acknowledged. Every list sent is safe to recover from | Reading back to resolve it: a delayed repeat can still arrive after the read |
| Does truncation wait for the controller? | No. Replicas persist the log start before they reuse a file, and report it to recovery | Controller first: the journal would fill during a controller outage |
| How does a replica reach the owner that pins a file? | A service per log, found through the cluster view | The append connection: it does not exist for a container that has moved on, or after a restart |
| Where are fences stored? | In the manifest | In the data files: a full journal could not be fenced, and recycling would have to carry fences forward |
| After a restart, start a new file? | Continue the active one | A crash loop would use one file per start, and finally the recovery reserve |

A damaged last batch that the manifest does not yet cover (it is refreshed every 500 ms) cannot be told from a torn write. It is
treated as torn. Calling it "unknown" would block recovery after every power loss of all nodes; calling it torn is no worse than
an old disk, which the answer rules tolerate in a minority.

Not done: coalescing messages per node pair. Each log has its own connection to each replica, on its own event loop, and the
replica sends one status per connection and sync.

## Evidence

`RandomFaultTest` runs competing owners with kills, power losses, pauses, one-way partitions, resets, slow disks, failed syncs, a
controller that delays and loses replies, and a minority of wiped, rolled-back or corrupt disks. Seeds 0-19,999 pass. An earlier
run of 8,000 had one failure, in the test: it withheld a cluster view from one owner.

Planted bugs, one at a time, seeds 0-999:

| Bug | Failing seeds | First |
| --- | --- | --- |
| A fence leaves the old session open | 823 | 0 |
| A recycled file's generation is ignored | 705 | 2 |
| A timeout counts as an answer | 615 | 0 |
| Acknowledge before the sync | 139 | 9 |
| Commit on one copy | 65 | 8 |
| A restarted replica counts as current | 28 | 15 |
| The last batch's payload is not verified | 4 | 337 |
| "Unknown" counts as "absent" | 2 | 309 |
| A damaged entry counts as absent | 2 | 309 |
| The tail is not copied to a majority | 1 | 460 |
| Only the first unsealed extent must answer | 1 | 718 |
| A restarted replica takes appends for an old extent | 0 | |
| Corruption at start-up is treated as a torn tail | 0 | |

The random test is weak on the last six, which need several faults to line up or are masked while only a minority of disks
fail. Each has a scripted test in `RecoveryTest`, `ReplicationTest`, `InventoriesTest` or `ReplicaRestartTest`.

## The resulting rules

An entry is identified by its container, the epoch of the owner that appended it, and its index. An owner never writes two
values at one index, so a copy with a correct CRC32C is valid on whichever node it is found.

A log is a list of **extents**, kept by the controller. An extent is a run of indexes with one owner epoch and 1, 3 or 5 slots.
A slot names a node and its **incarnation** (one opening of its journal, normally at the start of its process), or is vacant. The nodes are in distinct zones, and the
owner's own node is preferred, then its successors on a ring of the nodes, so that all hold equally many replicas, unless [space or write rates](replica-placement.md) differ. Where the
journal has nodes of its own, each extent takes random ones. A cluster with fewer zones than slots spreads the slots evenly over its zones.

| Step | Rule |
| --- | --- |
| Append | The owner sends each entry to every slot. It commits when a majority of the slots has synced it and all earlier entries have committed. |
| Roll | The owner registers a new extent when the active one holds 1 GiB, a replica fails, restarts, drains or lags, a vacant slot can be filled, or a [better node](replica-placement.md) exists. Commits continue meanwhile, also without a controller quorum. |
| Slow replica | A replica is dropped when it lacks 32 MiB of one log's committed entries, or is silent for 2 s. |
| Fence | Any message of a later owner ends the earlier owner's session on that replica. The replica answers a fence once it is on disk. |
| Confirm | To prove that it is still current without a write, the owner asks each slot whether its session is open. A majority suffices. |
| Read | The local replica is asked first. After 25 ms plus 10 ms per requested MB without an answer, the next one is asked as well. |
| Repair | Every second the owner asks the replicas of its sealed extents what they hold, and copies what is missing at up to 32 MiB/s per log. |
| Truncate | Replicas discard entries as soon as the owner says so. When half of its space is used or will be within 1 s, or a file is 60 s old or half the capacity has been written since, a replica asks the owners that pin its oldest files to truncate. |

### Recovery

A new owner fences the replicas of every unsealed extent, and keeps the longest gap-free run of entries in their answers. It
copies the part that is not known to be committed to a majority, then seals the old extents and registers its own in one
controller command. The work does not depend on the untiered backlog. For each extent it needs one of:

- answers from a majority of the slots that are still in the extent's incarnation, where a vacant slot counts as an answer;
- an answer for every slot, with at most a minority "unknown".

A replica answers "unknown" when its disk has no record of the extent's incarnation, when start-up found corruption, or when an
entry at or beyond the end of the run failed its checksum. A timeout is never an answer.

| Situation, with 3 replicas | Outcome |
| --- | --- |
| One node is down, wiped, corrupt or restored from an old copy | Recovers unattended |
| All nodes restart, at most one with a lost or old disk | Recovers unattended |
| One node is down and another has restarted since the extent began | Waits, and `cluster status` names the node. Start it, or run `tierstream cluster declare-lost NODE_ID`, which makes it count as "unknown" |
| Two nodes have lost their data | Waits until one returns with its disk. Acknowledged data may be missing, so no command overrides this |
