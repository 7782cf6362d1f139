# Planted bugs

## Problem

A simulator that passes proves little until it has been seen to fail. The [first round](simulator.md) left two planted bugs
uncaught, and caught three more in fewer than 1 seed of 100. This round was made by someone who wrote none of the code.

## Method

25 bugs were compiled into a scratch copy, each behind a switch, and one was enabled at a time. Seeds ran from 0 until at
least 5 had failed, or up to 2,000 (6,000 for one bug), so the rates are rough. Each failing seed was run again without the bug,
and passed. "After" is the commit "Simulate clusters of seven nodes" before its rebase; any change of timing shifts the seeds.
"Before" is the simulator without the additions below. A figure with * is from the first round, and an empty cell was not
measured.

## Results

| Bug | Failing seeds before | Failing seeds after | First seed | Its failure |
| --- | --- | --- | --- | --- |
| A replica acknowledges before its sync | 6 of 353 | 6 of 149 | 9 | `LOST_EVENT` |
| An entry commits on one replica | 5 of 43 | 6 of 49 | 13 | `UNEXPECTED_ERROR` |
| A container acknowledges before the commit | 9 of 37 | 9 of 20 | 1 | `LOST_EVENT` |
| Replicas ignore owner epochs altogether | 2 of 500 | 6 of 637 | 270 | `LOST_EVENT` |
| Only the `Fence` request does not fence | 0 of 500 | 1 of 6,000 | 3,081 | `STALE_TAIL` |
| A fence leaves the open session running | 0 of 500 | 3 of 2,000 | 703 | `NO_PROGRESS` |
| Recovery trusts a wiped replica | 5 of 148 | 6 of 63 | 4 | `WRONG_ACCOUNTING` |
| Recovery trusts a restarted replica's old disk | 5 of 278 | 6 of 242 | 50 | `LOST_EVENT` |
| Recovery counts a damaged entry as absent |  | 0 of 2,000 |  |  |
| Recovery does not copy the tail to a majority | 2 of 600 * | 5 of 151 | 6 | `NO_PROGRESS` |
| Extent updates are not conditional on the epoch | 3 of 600 * | 5 of 417 | 59 | `NO_PROGRESS` |
| A merge takes the maximum sequence | 10 of 35 | 9 of 37 | 6 | `LOST_EVENT` |
| The handoff is dropped | 9 of 24 | 11 of 23 | 2 | `DUPLICATE_EVENT` |
| A merge inherits from one parent only | 7 of 27 | 9 of 34 | 6 | `DUPLICATE_EVENT` |
| Inherited entries are not clipped |  | 0 of 2,000 |  |  |
| A seal is answered before its commit | 2 of 500 | 5 of 559 | 5 | `NO_PROGRESS` |
| No attempt counter | 6 of 78 | 7 of 82 | 2 | `LOST_EVENT` |
| Truncation before the chunk commit or checkpoint has committed | 1 of 600 * | 6 of 544 | 78 | `NO_PROGRESS` |
| A chunk commits before its upload ends | 6 of 49 | 5 of 95 | 24 | `UNEXPECTED_ERROR` |
| Object names lack the owner epoch | 0 of 600 * | 6 of 87 | 11 | an object is overwritten |
| A tail is answered at once |  | 6 of 123 | 21 | `STALE_TAIL` |
| A tail is answered after pending commits, without the ownership check | 1 of 1,500 * | 5 of 990 | 103 | `STALE_TAIL` |
| Readers receive uncommitted entries |  | 7 of 410 | 82 | `LOST_EVENT` |
| Readers receive an uncommitted seal or slice |  | 1 of 2,000 | 803 | `NO_PROGRESS` |
| A reader starts a successor after its first parent | 11 of 14 | 11 of 16 | 0 | `EARLY_SUCCESSOR` |

23 were caught, 20 of them within the 600 seeds of `bin/test`. A bug that loses the start of a log often shows as
`NO_PROGRESS`, because the container can then never recover.

### Not caught, or rarely

- **Entries that are not clipped** are equivalent within one epoch: a segment never tests a key outside its range. They could
  differ only when a later merge passes the surplus on. But a surplus entry is still true: its ancestor did store those keys
  up to that sequence. Clipping saves space. The harmful variant, which widens an entry, is the row on merges.
- **A damaged entry that counts as absent** needs a bit flip in the last entries of a running replica, a read that finds it, a
  second replica that lacks the entry, and the third one down. Uniform bit flips do not reach that. `InventoriesTest` fails for it.
- **The two partial fence bugs** are masked. A new owner's `OpenSession` and `ReadEntries` fence as well, its sessions open before
  recovery ends, and one refusal stops the old owner. The bug shows only if those sessions reach none of the old replicas in
  time. `ReplicaProtocolTest` fails for both.
- **An uncommitted seal or slice** is repeated identically by the next owner, except for a seal's end offset when events are
  lost with it. In the one failing seed a reader group was stuck, which was not traced to the bug. In an earlier run, 1 of
  2,000 seeds had a `SKIPPED_EVENT`. Only long runs protect this rule.

## What was added to the simulator

They went in together, so the second column is the intended target and not a separate measurement.

| Addition | Aimed at |
| --- | --- |
| A node and some clients receive no controller messages, while the journal stays reachable | Fencing, extent updates |
| Entries commit on a bare majority; then one holder is down and the others are wiped or rolled back | Wiped and old disks |
| Entries reach only a minority, which is wiped soon after a recovery | The tail copy |
| A crash point: the sender of one message type is killed on delivery, repeatedly | Early truncation |
| A probe asks every node for tails, and compares them with what clients already received | The ownership check |
| Each process has its own slice size, so two owners encode one window differently | Object names |
| Old scaling, fence and extent requests are delivered again; zones have several nodes; clusters have up to 7 nodes | Gaps in coverage |
| The history is checked before a stuck reader is reported | Lost events that were reported as `NO_PROGRESS` |

Wrong guess: 7 nodes were expected to expose both partial fence bugs. One went from 1 to 3 failures in 2,000 seeds, and the other
from 1 to 0.

## A real defect

One more seed (24) failed with the missing ownership check, but because of the changed timing. A container with nothing
untiered may exceed its share of the journal by one batch, and that exception had no size limit. A batch of 44 KB was admitted
with 47 KB free, two replicas reached 0 free bytes, and its own chunk could never commit. An 8 MiB event on a small journal would
do the same. The batch must now fit above the final reserve, and the same run passes. Several containers can still use the
exception at the same instant.
