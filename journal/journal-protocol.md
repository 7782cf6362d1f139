# Journal protocol

**Problem.** A container's log must keep every committed entry through any minority of crashed, wiped, rolled-back or corrupt
replicas, recover after a power loss of all of them, and change owner in a small part of 500 ms whatever its backlog.
`docs/journal.md` describes the result. This file records where it differs from the starting design, and why.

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
