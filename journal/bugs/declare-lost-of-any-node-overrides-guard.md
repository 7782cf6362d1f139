# A refused `declare-lost` disabled the rollback guard

**Found by** a model tester of the fix of [old-voter-disk-deletes-history](old-voter-disk-deletes-history.md).

**Symptom.** `cluster declare-lost 99` failed, but the old log then led, and a new stream returned the 200 events of a forgotten one.

**Cause.** A voter without a leader accepted the loss of recent changes before anything had validated the id.

**Fix.** Only the loss of a voter overrides the guard.

**Test.** `RollbackTest.declaredLossOfANodeThatIsNoVoterKeepsTheGuard`. **Cost.** None.
