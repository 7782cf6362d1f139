# Twelve journals held a quarter of the outage that they were sized for

**Found by** a model tester of placement, after a run on 24 servers had shown it.

**Symptom.** In an outage of the object store, writers were paced after 16 s of the sized 74 s. One journal was full, and nine were nearly empty.

**Cause.** `ContainerDemand` packs the load on few stores, neighbours have overlapping replicas, and `ExtentRoller` and `Repairer` chose replicas without regard to free space.

**Fix.** Logs [place and replace replicas by free space and write rate](../replica-placement.md).

**Tests.** `JournalSizingTest`, on 12 and 24 nodes, and `ReplicaBalancerTest`.
