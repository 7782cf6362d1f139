# An admin's reset or deletion of another principal's Kafka group changed nothing

**Found by** a model tester of access control.

**Symptom.** Kafka's tools applied the name `billing/invoices` from `group list` to a new group of the admin's own principal. An admin of some streams saw no other principal's group.
`group reset` with the name of a Kafka group created a reader group.

**Cause.** Every Kafka group id was the caller's own, and only a cluster admin's search covered all principals.

**Fix.** `ResolvedGroup` takes an admin's id as `PRINCIPAL/GROUP` if the admin has no group of that id, and the principal's group has an offset in one of the admin's streams. FindCoordinator and
the requests then use the owner's coordinator, which knows the running members. The node reaches the table with its own rights, and the listener checks the admin right for each offset. A join is refused.
A stream's admin may search all principals for that stream's offsets. `group reset` and `group delete` refuse the name of a Kafka group.

**Rejected.**
- The rule of reader groups, that every `/` names an owner: Kafka group ids may contain one, and existing groups would lose their offsets.
- Letting the token name the table at the container: the rules see only a request, so they could not limit changes of the members' entry to groups of the admin's streams.
- Choosing the coordinator by the id's last component: nodes of two releases would disagree during a rolling upgrade.

**Limit.** ListGroups has only the token's own groups. An id that matches no existing group creates one of the admin's own, as any unknown id does.

**Cost.** Up to two searches of the tables for each join, commit or lookup of an admin's token with a `/` in the id. Other tokens pay nothing.

**Tests.** `KafkaGroupOwnersTest`, and `KafkaIT.managesGroupsAndTheirOffsets` for the commands.
