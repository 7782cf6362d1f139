# Simultaneous OffsetFetch requests exhausted a node's heap

**Found by** a model tester of the listeners, as a lead. 2,000 connections each asked for all offsets of a group of 1 MB, and the node ended with `OutOfMemoryError`.

**Cause.** A request is charged by its own length, but each read and held a copy of the group's table. DescribeGroups built an object for each member and request.
Both also answered a repeated partition or group any number of times.

**Fix.** A node runs four table reads at a time for OffsetFetch and ListGroups. OffsetFetch keeps only the requested partitions. It and DescribeGroups reserve their
responses in 1/32 of the heap, and answer a repeated entry once. The case now leaves the node running.

**Tests.** In `GroupCoordinatorTest`: `refusesResponsesBeyondTheLimitOnTheirHeap` and `answersARepeatedGroupOrPartitionOnce`.

**Cost.** A request gets the retryable `COORDINATOR_LOAD_IN_PROGRESS` if others hold that share, or if its read has not started within 15 s. In the case, 1,678 of the 2,000 did.
