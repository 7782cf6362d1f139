# After a rollback, a node that followed the old log blocks the newer one

**Open.** Nothing is lost, and status names the node and the remedy.

**Found by** a model tester of the fix of [old-voter-disk-deletes-history](old-voter-disk-deletes-history.md), which causes it. The only voter
started from an old directory beside one store with an empty disk. After the voter had returned to its newer directory, it did not lead either.

**Cause.** The old log led until a witness started, and the empty store saved its position. Both histories then have a witness, and each lacks changes of the other.

**Considered.** Withholding positions until half of the other nodes have reported would leave all changes unprotected while those nodes are down.
Letting the majority of the witnesses decide would discard changes that a minority has seen. Both trade this wait for a possible loss.

**Test.** `RollbackTest.newerLogsLeadAfterANodeHasFollowedTheOldOnes` is expected to fail.

**Remedy.** Start the named node with an empty data directory, and restart the voters. Deleting only its `position` [left it a journal of the other history](../manual-trial.md#the-remedy-that-halted-a-node).
