# Twelve journals hold a quarter of the outage that they were sized for

**Open.** Found by a model tester of placement.

**Symptom.** In an outage of the object store, writers were paced after 16 s of the sized 74 s. One journal was full, and nine were nearly empty.

**Cause.** `ContainerDemand` packs the load on few stores, neighbours have overlapping replicas, and `ExtentRoller` and `Repairer` choose replicas without regard to free space.

No fix has been built. Replicas should be placed and replaced by free space, within the zone rules.

**Test.** `JournalSizingTest.twelveJournalsLastWithLargeBatches`, which is expected to fail. Its load is one stream that starts with one segment, and stalls at 21% of the sized outage. `threeJournalsLastWithLargeBatches` is its control.
