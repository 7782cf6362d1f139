# An append-only token read, overwrote and deleted Kafka groups

**Found by** a model tester of the listeners.

**Symptom.** A principal's `--append` token moved its group from offset 1 to 999, listed the offsets and deleted another group.

**Cause.** Kafka groups are tables. The rules for tables only moved the name into the principal's namespace, and the listener checked nothing.

**Fix.** `TableRules` requires the read right on some stream for a group's table, the right on the topic for each offset, and the append right for
producer progress. Other tables are only for a cluster administrator. The listener checks the same for a group that it serves from memory.

A coordinator used the token of the principal's latest request for all updates, which would have refused a valid commit when two tokens alternate.
`TableHandle` therefore sends each update with its requester's token. Requiring the right on all topics of a group was rejected, because a narrower
token could then no longer use an existing group.

Within one principal, any reader may join or describe a group, as with Kafka's group ACLs. The name of a progress table has only a stream id, so
a container that does not hold the stream accepts any of the principal's append tokens.

**Tests.** `KafkaAccessTest.keepsAGroupFromTheTokensOfItsPrincipalThatCannotReadItsTopic`, `ContainerRightsTest`, `AccessMatrixTest`.

**Cost.** A tool that managed groups with an append-only token needs `--read`.
