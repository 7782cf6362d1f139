# The checker counted records as committed that Kafka's client had not committed

A false alarm of the checker. The server was right, and is unchanged.

**Found by** `bin/check-promises`, during the fault `client_cut_off`. It recurred with `--seconds 170 --rate 1500 --seed 2701 --faults client_cut_off`.

**Symptom.** `group_delivery` was violated: `kafka-group` received a record again, "although no failed member left it uncommitted".

**Cause.** After a partition moves, the Java consumer validates its position with the new leader, which it cannot do while that node is unreachable.
`commitSync()` without arguments omits such a partition (`SubscriptionState.allConsumed`), and still succeeds. The checker recorded every received
record as committed.

The consumer's debug log of the second run shows it. A member committed offset 7,563 of partition 2 and 7,230 of partition 0. The repeated record was
sent 34 ms later. The member's three remaining commits omitted both partitions, and the next member resumed at exactly those offsets. The first run had no
such log, so it is attributed to this cause only by the same fault, message and delay (16 s and 14 s).

**Fix.** The member commits explicit offsets, with their leader epochs, for every partition from which it has received records. No more repetitions are
permitted than before. It also records its uncommitted events at a revocation, because an aborted run can check the history before the member exits.

The report now counts a group's rewinds, and separates their causes:

| Report | Suspect |
| --- | --- |
| `without a rebalance` | Fetch or OffsetForLeaderEpoch rewound a running Kafka member. |
| Only `committed at` | A commit was lost or overwritten, or stale offsets were returned. The next message used to hide this one. |
| `earlierMembersStillRunning=0` | No commit or member failure explains the repetition. |
| `earlierMembersStillRunning` above 0 | A member has not exited, so it may not have recorded its uncommitted events. |

**Tests.** `KafkaMemberProgressTest` and `HistoryCheckerTest.reportsWhetherARepeatedEventWasCommittedOrAnEarlierMemberIsRunning`. With the fix, `group_delivery`
held through 21 such faults with the same seed.

**Cost.** Only `rebalancing-kafka-group` still calls `commitSync()` without arguments, and so commits the unchanged offset of a partition from which it has received nothing.
