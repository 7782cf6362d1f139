# Kafka consumers never left a node that was cut off

**Found by** a model tester of the Kafka listener.

**Symptom.** A consumer of only the partitions of an isolated node received no record and no exception for 400 s.

**Cause.** After a failed fetch, the client asked the same node for metadata, and that node named itself from its last view.

**Fix.** Before it answers Metadata or FindCoordinator, `PeerProbe` asks the other brokers for their view. If none answers within 2 s, the answer names only them. Any broker serves any partition,
so a wrong suspicion costs a network hop. Closing the connection was rejected, because the client can choose the same node again. Refusing Metadata would not help a client
that knows no other node. An isolated coordinator still answers heartbeats, until a member's commit fails and it looks for the coordinator again.

**Test.** `MetadataRequestsTest.nodeThatReachesNoOtherBrokerNamesAnotherLeaderUntilItDoes`.

**Cost.** A connection to each other broker at most every 5 s for each token and event loop, while clients ask for metadata. The answer waits for the first of them.
