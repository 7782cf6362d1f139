# Another cluster at a removed voter's address halted every node

**Found by** a model tester of the operator's tools. The settings still named the removed voter, as the manual allows. After a restart of all nodes, the
cluster that now had its address refused their heartbeats, and each halted with a message that blamed its data directory.

**Cause.** `NodeAgent` halted on a refusal from any address.

**Fix.** It halts only on the refusal of a voter that it knows from its view or its data directory, and otherwise drops that link. If the settings
share no address with the saved voters, it still halts, because the data directory is then the likelier mistake.

The saved voters can be outdated too: see [foreign-cluster-at-saved-voter-address](foreign-cluster-at-saved-voter-address.md).

**Test.** `MembershipTest.ignoresTheRefusalOfAnotherClusterAtTheAddressOfARemovedVoter`. **Cost.** None.
