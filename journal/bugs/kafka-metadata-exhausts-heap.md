# Simultaneous Metadata requests exhausted a node's heap

**Found by** a model tester of the clients. 3,000 clients sent one 30-byte request each for a topic of 10,000 partitions, and the node ended
with `OutOfMemoryError`.

**Cause.** A request is charged by its own length. All waited for one layout, and then every response was built, with over 1 MB of objects, before
any was sent. A request for all topics likewise held a lookup and an entry for each topic.

**Fix.** A response's partitions are a view of the shared layout, whose entries exist only while it is encoded. Requests for all topics share one
listing (`SharedQuery`). They join the next one, not the running one, so a client still sees a topic that it has just created.

**Tests.** `MetadataRequestsTest.responseHoldsNoObjectForAPartition` and `requestsForAllTopicsShareAListingThatStartsAfterThem`.
**Cost.** Each entry is computed twice, for the size and for the encoding. A request for all topics can wait for one more listing.
