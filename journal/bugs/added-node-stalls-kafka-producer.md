# New Kafka producers waited for an added container

**Found by** a model developer, as the remainder of [added-node-stalls-restored-cluster](added-node-stalls-restored-cluster.md).

**Symptom.** While an added container could not start, 1 of 8 new idempotent producers of a healthy stream that is not partitioned timed out.

**Cause.** A producer id names the container that records its progress, and `InitProducerId` took all containers in turn.

**Fix.** It takes the first container that answers a probe: the one whose turn it is, or one more after each 250 ms.

**Test.** `ProducerIdTest`.

**Cost.** One more round trip for each new producer.
