# Voters with empty disks adopt the tokens of a voter that missed a revocation

**Open.** It needs the loss of the `tokens` files of all voters but one, and that one must have been down or cut off ever since the revocation.

**Found by** a model developer, from reading the fix of [empty-node-renews-stale-lease](empty-node-renews-stale-lease.md), and reproduced in the simulator.

**Symptom.** All voters accept the revoked token. That ends once they have a leader whose log has the revocation, or any node whose copy has it reaches them.
If neither exists, revoke the token again.

**Cause.** `TokenSynchronizer.selectInitialCopy` trusts a single copy once all voters have answered.

**Considered; not built.** The voters have the same disks and hear the same whether or not the revocation happened.

| Change | Why not |
| --- | --- |
| Refuse all tokens | `cluster status` and `cluster declare-lost` need one, so the cluster could not be salvaged. |
| Accept tokens only for those two commands | The token is valid again after the declaration. |
| Record each revocation in the bucket, as for token 0 | It would work, but a revocation would then fail during an outage of the object store. |

**Test.** `RevocationTest.emptyVotersDoNotAdoptTheTableOfAStaleVoter` is expected to fail.
