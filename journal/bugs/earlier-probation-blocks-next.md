# The probation of a recovered store delayed that of the next store

**Found by** a model tester of the core.

**Symptom.** One of three nodes accepted no connections for 5 s and recovered. The same fault on another node then stalled its keys for 13 s instead of 3 s.

**Cause.** At most half of the stores may be on probation, and `ProbationTracker` ended one for another only after 15 s without a symptom.

**Fix.** A store without a present symptom is replaced at once if either cause is a failure: `UNREACHABLE` or `OBJECT_STORE`. A voter that adopts
another voter's decision applies the same rule. Symptoms are detected as before, so overload and an outage of the whole object store give none.

If both causes are slowness, a store in its first probation is replaced too. A store without containers cannot show that it is still slow, so it gets this one trial. After a relapse the 15 s remain,
which keeps containers from moving back and forth between two slow stores. The second store's segments leave it meanwhile, by its [weight](../health-policy.md).

**Tests.** `ProbationTest.slowStoreReplacesARecoveredSlowStoreOnProbation`, `failingStoreReplacesAStoreWithoutSymptomsOnProbation` and `slowStoreReplacesAFailingStoreOnProbationOnlyAfterTheFailureEnds`.
`objectStoreOutageDoesNotReplaceAStoreOnProbation` covers the outage.

**Cost.** With two impaired stores of three, one whose fault shows only under load receives containers again earlier.
