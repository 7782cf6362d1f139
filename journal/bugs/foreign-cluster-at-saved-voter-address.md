# Another cluster at one saved voter address halted a node

**Found by** a model developer, by reading, and reproduced on real processes. A node was down while a voter was replaced, and another cluster took that
voter's address. The node halted at its next start. A running node did so too if the address was that of a dead voter. Likewise, the version refusal
of a voter that had since stopped still counted towards the majority that halts a node.

**Cause.** `NodeAgent` took a refusal at any known voter's address for its own cluster's, and forgot a version refusal only when that voter answered.

**Fix.** After a refusal it asks the voters for their views. It halts if the refusing node is of its own cluster, or if every other voter refuses or is of another
cluster. A majority would not do, since the remaining address can lead it to its cluster. A refusal expires after `controller.failure-timeout` unless it is repeated.

**Tests.** In `MembershipTest`: `continuesUnlessAnotherClusterHasTheAddressesOfAllSavedVoters`, `continuesBesideASecuredClusterAtTheAddressOfADeadVoter`
and `versionRefusalOfAStoppedVoterDoesNotCount`.

**Cost.** While one voter is down, a node with another cluster's data directory logs the refusal and waits, and halts only when that voter returns.
