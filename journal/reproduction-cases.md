# The reproduction scripts of earlier bugs

Model testers wrote 109 scripts, each of which shows one [bug](bugs) on real processes. They are not part of the project, which has each scenario as a test.
All ran against `6703f180`: four at a time on 16 cores, and the four heaviest one at a time. Other work shared the 32 cores, with a load average of 75 to 280.

| First result | Scripts |
| --- | --- |
| Passed | 96 |
| Shows an open bug | 2 |
| Shows a stated limit | 1 |
| Waits for a mechanism that is gone | 6 |
| Failed before its trigger, because of the machine | 4 |

None found a lost event or a wrong read. One exposed a false problem in status, which is [fixed](bugs/new-cluster-reports-empty-bucket.md).

## Open bugs and limits

| Script | Result | Test |
| --- | --- | --- |
| [retention-stops-after-restore](bugs/retention-stops-after-restore.md) | With a retention of 90 s, events of 145 s remained. | `RetentionLimitTest.ageLimitContinuesAfterARestoreOfAStreamThatIsStillWritten`, an expected failure |
| [earliest-offset-needs-object-store](bugs/earliest-offset-needs-object-store.md) | `beginningOffsets` timed out after 40 s. The other topic's 300 records arrived in 1.3 s. | Named in the bug's file |
| [minority-loss-after-restart](bugs/minority-loss-after-restart.md) | Nothing was readable for 90 s, as the guarantees state. A copy that runs `declare-lost` read 100 of 100 events. | `VoterLossIT.oneDeclarationEndsTheWaitForADestroyedNode` |

## Mechanisms that are gone

An adapted copy of each script passed, with its verdict unchanged.

| Script | What it expects | The adapted copy | Test |
| --- | --- | --- | --- |
| [failed-disk-puts-quorum-in-one-zone](bugs/failed-disk-puts-quorum-in-one-zone.md) | The first of two `declare-lost` commands succeeds alone. The controller now awaits the other lost node too. | Declares both and repeats the first, as the manual says. All 8,316 events were readable. | `FailedDiskPlacementTest`, `RollbackTest.witnessThatIsDeclaredLostTooIsNotAwaited` |
| [one-slow-clock-sets-cluster-time](bugs/one-slow-clock-sets-cluster-time.md) | A new cluster starts an hour behind the object store's clock. It now waits. | Sets the object store's clock back too. The append times were right. | `ClockFaultTest.ignoresOneSlowClockAfterARestartOfTheWholeCluster` |
| [salvage-retention-adopts-foreign-mark](bugs/salvage-retention-adopts-foreign-mark.md) | An expiry in a cluster whose bucket has been taken over. It now expires nothing. | Waits for a whole retention instead. It read 100 of 100 events. | `SalvageTest.retentionExpiresNothingDuringASalvage` |
| [recreated-topic-wrong-partition](bugs/recreated-topic-wrong-partition.md) | An ordered stream has 12 Kafka partitions. It now has one by default. | Gives it 11 boundaries. No record was misplaced. | `IdempotentProduceTest.storesNothingInARecreatedStreamUnderTheDeletedOnesLayout` |
| [duplicate-count-after-lost-reply](bugs/duplicate-count-after-lost-reply.md) | A resend is stored while all replies are dropped. The writer now needs a [lookup](fingerprints.md) first. | Splits after 3 s, so it loses an earlier reply. It counted 100 duplicates of 100. | `FingerprintLookupTest.countsTheDuplicatesOfAResendThatLosesAReplyBeforeASplit`, which loses each of the three replies in turn |
| [status-hides-problems-after-full-restart](bugs/status-hides-problems-after-full-restart.md) | A voter fails on a full disk. It now starts from its space reserve. | Deletes the reserve. Status named the disk. | `ProblemReportTest.reportsTheProblemsOfNodesBeforeAnyVoterHasAppliedItsLog`, `RatisFullDiskTest.voterThatStartsOnAFullDiskNamesItInsteadOfTheOtherVoters` |

Two of the unchanged scripts ran a second time, to keep their logs. The first in the table failed in the same way. The clock script passed, which is not counted:
the overloaded object store did not answer in time, so the cluster started from its nodes' clocks.

Two adapted copies needed a second run. The salvage copy got the retryable 503 described below, and now repeats such a request. The topic copy first used an option of hashed streams.

## Failures before the trigger

| Script | First run | Later runs, unchanged |
| --- | --- | --- |
| [restore-discards-half-activated-split](bugs/restore-discards-half-activated-split.md) | Its first request got the retryable 503 of a node that has not run for 2 s, and the script repeats nothing. | Passed: 3,000 of 3,000 events |
| [librdkafka-keeps-deleted-partitions](bugs/librdkafka-keeps-deleted-partitions.md) | librdkafka's header was missing. | One lacked a shared library. The next passed with librdkafka 2.14.1. |
| [exchanged-addresses-stop-cluster](bugs/exchanged-addresses-stop-cluster.md) | The first start exceeded the script's 60 s. One node's containers had not finished their check of the bucket. | Passed: healthy 25 s after the exchange |
| [zone-outage-keeps-slow-replica](bugs/zone-outage-keeps-slow-replica.md) | The p99 without a slow node was 96 ms, and the script requires 50 ms. | A second run had 123 ms, at a load average of 54. **Its trigger was never reached.** `SlowNodeTest.logsReplaceSlowReplicas` has the scenario in the simulator. |

The slow start left no logs, so overload is its probable cause, not a proven one. 15 more first starts of that cluster, three at a time, all became healthy: in 52 to 60 s at a load
average above 110, and in 28 to 35 s below it.
