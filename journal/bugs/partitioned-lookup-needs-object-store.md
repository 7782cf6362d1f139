# In a partitioned stream, a lookup of a recent event needed the object store

**Found by** a model tester of the core. In an outage of the object store, the lookup of an event that had just been acknowledged timed out.

**Cause.** A key can be in several partitions, so every container consulted its key index, even with one partition.

**Fix.** A table knows the latest append time of the stream's events before its first entry. The client first asks each container for recent events only, and for that time. It asks for
the index only where that time is not before the event that it has found.

**Rejected.** Accepting the recent event only in a stream of one partition.

**Tests.** `LatestProgressTest.findsAnUntieredEventOfAPartitionedStreamDuringAnOutageOfTheObjectStore` and `PartitionedLookupTest.prefersALaterTieredEventOfAnotherPartition`.
**Cost.** Two ignorable components on the wire. A silent key of a partitioned stream takes one more round trip.
