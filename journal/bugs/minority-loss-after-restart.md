# After a power cut, the loss of one node of three needs `declare-lost`

**Open.** No fix is possible while a node may start from an old copy of its disk.

**Found by** a model tester of history. All three nodes were killed and two returned. None of 100 acknowledged events was readable until an operator ran
`cluster declare-lost`. Nothing is lost.

**Cause.** A restarted node counts towards a majority only once all others have answered or are declared lost: `VoterRecovery` for the controller,
and `Inventories.provesEnd` for a journal's open extent.

**Proof.** Let A and B restart with the log P, while C is silent. Two histories lead there.

1. All three held P at the power cut, and C is destroyed.
2. B's disk was copied when all held P. A was then cut off, and B and C acknowledged the event e. After the power cut, B starts from the copy, and C is only slow to start.

A and B have the same bytes and hear the same in both. If they continue in the first, they continue in the second, and lose e, although only one
disk is old and C is intact.

| Attempt | Why it fails |
| --- | --- |
| A counter that each node stores with its peers | In the second history only C has B's newer counter. |
| A counter in the bucket | It must be written before each acknowledgement that lacks a replica, which is nearly every one. Appends would wait for the object store, and stop without it. |
| Trust a majority that was stopped cleanly | B and C can use that rule first, and acknowledge e. A and the copy of B then use it too. |
| Continue after a timeout | C can be slower than any timeout, so this trades a wait for a possible loss. |

The wait is already absent where a majority of the nodes has kept running. Only the operator knows that C will not return, and status names the command.

**Test.** `RatisConsensusTest.restartedMajorityProceedsUnattendedAfterTheLossOfAMinority` is expected to fail.
`voterThatLostCommittedEntryDoesNotElectLaggingVoter` is the second history.
