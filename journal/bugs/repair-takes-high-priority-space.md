# During an object store outage, repair took the space of high-priority appends

**Found by** a model tester of the core, who saw it once. A simulation of the journal had the same effect, but the tester's run was not repeated.

**Symptom.** During an object store outage, a node was down for 30 s. After its return, high-priority appends stalled until tiering resumed.

**Cause.** `Repairer` copies the extents of a node that is down to other nodes, which admitted [repairs down to 7%](replacement-not-repaired-in-outage.md) of free space.
High-priority appends are refused below 10%. The node's return frees nothing, since a replica reclaims a file only once its entries are truncated.

**Fix.** A copy is `surplus` if the extent still lists all its replicas and none is declared lost. A replica refuses such a copy below 20%, the level at which normal appends end.
The replica decides, since the owners' figures are delayed. Repair [prefers emptier nodes, and divides an extent](../replica-placement.md#repair) that does not fit on one.

**Cost.** While a node is down and the rest of its zone is 80% full, its extents have two live copies, as they always do on three nodes. `declare-lost` lifts the limit.
A copy that is wiped, declared lost or was never written is still repaired down to 7%, and so can take that space: the third copy of acknowledged events comes first.
A replica of level 4 does not know the flag. Discarding the surplus copy after the node's return was not built: it needs a replica to free entries that are not truncated.

**Tests.** `ReplicationTest.highPriorityAppendsRegainTheirSpaceWhenAReplacedReplicaReturns` and
`ReplicaBalancerTest.repairDividesAnExtentAmongJournalsAndLeavesTheSpaceOfHighPriorityAppends`.
