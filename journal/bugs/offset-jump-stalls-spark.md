# After a restore, a rate-limited Spark query never receives another event

**Found by** a model tester of connectors. **Open** for restores.

**Symptom.** A query with `maxOffsetsPerTrigger` stays active and commits empty batches, at offset 675,700 of about 1.6 × 10^14.

**Cause.** Spark plans each batch as a range of that many offsets, and ignores the position that a fetch returns. A restore skips at least 2^40.

**Fixed part.** After a change of the partitions, the query's [fetch fails](repartition-ends-bounded-flink-job.md).

**Considered for restores.** None of these was built.

| Option | Why not |
| --- | --- |
| Skip nothing if nothing was lost | No evidence shows that. The old cluster appends during an outage of the bucket, so a bucket after a flush and a clean stop equals one whose cluster then restarted and assigned more offsets. `tier-journals` [cannot prove the end of a log](../tier-journals.md#rules) either. |
| Skip the most that can have been assigned | The bucket can be an old copy, which gives no bound. Even a minute at 1,000,000 events/s is 6,000 batches of 10,000. |
| Fail a fetch inside the gap | A consumer that had read lost events has the same offset, and must continue. The query would fail, and still not continue. |
| An option with which the operator asserts that nothing was lost | It would work for a planned migration, and needs a new field in the handoff of partitioned segments. A wrong assertion would skip events silently. |

The manual says to run the query without the limit until it has passed the gap.

**Test.** `RenumberedOffsetsTest.readerOfFixedRangesPassesARestoreThatLostNothing`, expected to fail.
