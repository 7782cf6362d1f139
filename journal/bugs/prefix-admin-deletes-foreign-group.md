# An admin of `fleet.` deleted another principal's group on the stream `fleet`

**Found by** a model tester of the security fixes. A regression of 9b458ab4, which no release has.

**Symptom.** A token without any right on `fleet` described and deleted `billing/invoices`, which had an offset in the prefix topic `fleet.eu`.

**Cause.** The listener used the node's rights, and matched the token's prefixes against the topic's name instead of its stream's. The search of a stream's admin did so too.

**Fix.** 795a876a removes both the [admin's access](admin-reset-misses-kafka-group.md) and that search.

**Rejected.** Resolving each key to its stream: the container's rules need that as well, and there was no time to have it tested.

**Cost.** The bug that 9b458ab4 had fixed is open again.

**Test.** `KafkaGroupOwnersTest.adminOfATopicsNameHasNoAccessToTheGroupsOfItsStream`.
