# An old controller log led if a power cut preceded the saving of a later position

**Fixed.** A confirmed administrative change was lost. It took a power cut of all nodes within a heartbeat and 200 ms of the first change after a copy of the log, and then a majority of old or lost voters.

**Found by** a model reviewer of the [proof](../stale-controller-log.md#limits), which does not cover healthy nodes.

**Cause.** The leader confirmed a change when it committed. The other nodes received its position after their next heartbeat, and saved it in the background.

**Fix.** `PositionBarrier` holds the reply until every live node has synced a later position. Concurrent changes share a round. A node that needs over 500 ms is not awaited
again until it has answered, so a hung disk delays one round. Waiting for a majority was rejected, since any node can be the only witness.

Extents and session epochs do not wait, since they are on the path of a failover or a writer's start, and confirm nothing to an operator.

**Cost.** An administrative change takes one more round trip and the slowest node's replacement of a file. While such changes continue, every node syncs that file continuously. Neither was measured.

**Tests.** `RollbackEvidenceTest.oldLogListsNoStreamsIfThePowerCutFollowsTheCreationAtOnce` and `PositionWriterTest`.
