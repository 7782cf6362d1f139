# One listing of Kafka groups exhausted a node's heap

**Found by** a model tester of the clients. On a topic of 10,000 partitions with 500 groups of one committed offset each, one
`GET /v1/streams/NAME/groups`, which the console polls, ended the node with `OutOfMemoryError`.

**Cause.** The fix of [kafka-group-lag](kafka-group-lag.md) made futures, a description and a JSON object for every group and every partition. Before, the
limit on committed offsets had bounded them. `/metrics` made the same descriptions.

**Fix.** `KafkaLagCounter` describes the partitions without a commit once for all groups of a stream, and corrects their total by each group's
commits. A listing has an entry only for a commit. A query handles 8 streams at a time, and a scrape starts no query while one is running.

**Test.** `RestoredOffsetsTest.listingHasAnEntryForEachCommitAndTheLagOfAllPartitions`.
**Cost.** `KafkaGroupDescription` has two new components. In a listing, a group's lag can exceed the sum of its entries.
