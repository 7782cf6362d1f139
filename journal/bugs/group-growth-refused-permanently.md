# A group was refused as invalid for a lack of space that could end

**Found by** a model, as a lead from the code. Reproduced in a unit test.

**Symptom.** While other containers' reservations took a quarter of the journal, creating a large group failed with `INVALID_ARGUMENT`. It succeeded once they had ended.

**Cause.** `GroupService` compared the growth with the space that was free at that moment, which a tiering backlog reduces. The heap limit had the same mistake,
since a failover adds the groups of other containers. There it also terminated a member that committed past a split.

**Fix.** The refusal is `THROTTLED`, and the commit waits, unless the state of the group's own container exceeds the limit.

**Tests.** In `StateLimitsTest`: `refusesAGroupRetryablyUntilTheReservationsOfOtherContainersEnd` and `delaysGrowthWhileTheGroupsOfOtherContainersFillTheHeap`.
`refusesGroupsBeyondTheCheckpointReserveUntilOneIsDeleted` asserted the wrong code, and now expects `THROTTLED`.
`refusesAGroupPermanentlyIfItsContainerAloneExceedsTheCheckpointReserve` covers the permanent refusal.

**Cost.** If the other containers keep the space, a request is repeated until its timeout, and a member waits before the split instead of failing.
