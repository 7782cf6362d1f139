# A failed disk put a write quorum in one zone

**Found by** a model tester of open leads.

**Symptom.** With nodes in zones a, a, b and c, the disk of zone c failed. Zone a then acknowledged about 800 events by itself, and its loss made
7,363 of 9,436 events unreadable. Status did not report `under_replicated`.

**Cause.** A node with a failed replica announces itself without the journal role. `ClusterView.computeZoneReplicaLimit` counted the zones of that
role, found two, and allowed two replicas in each. `DrainRules` uses the same limit, so it also let the last node of zone c be drained.

**Fix.** `NodeInfo.journalFailed` says that the role is only suspended, and the limit counts such a node's zone. Keeping the role and testing the
flag instead would have changed every other reader of the role, all of which mean "in service". Status also counts an extent as under-replicated
while too many of its replicas share a zone, as after a third zone has joined.

**Tests.** `FailedDiskPlacementTest`; in `DrainRulesTest`, `refusesDrainOfTheLastNodeInANeededZoneAfterItsDiskHasFailed` and
`anExtentWithTooManyReplicasInOneZoneIsUnderReplicated`.

**Cost.** While a zone's only disk has failed, appends need both other zones, as when its node is down. `NodeInfo` has one more component in format 3.
Older Raft commands decode it as false, and replay as before.
