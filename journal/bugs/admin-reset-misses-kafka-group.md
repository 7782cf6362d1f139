# An admin's reset or deletion of another principal's Kafka group changes nothing (open)

**Found by** a model tester of access control.

**Symptom.** Kafka's tools applied the name `billing/invoices` from `group list` to a new group of the admin's own principal. An admin of some streams sees no other principal's group.
`group reset` with the name of a Kafka group created a reader group.

**Cause.** Every Kafka group id is the caller's own, and only a cluster admin's search covers all principals.

**Attempt** (added in 9b458ab4, removed in 795a876a). The listener took an admin's id as `PRINCIPAL/GROUP`, used the owner's coordinator, reached the table with the node's own rights,
and checked the admin right itself. A stream's admin could search all principals for that stream's offsets. A tester then found that it
[returned the admin's groups to the owner](list-groups-returns-admins-groups.md) and [let a token exceed its rights](prefix-admin-deletes-foreign-group.md).
Both are worse than this bug, and there was no time to have a redesign tested. The wrong guesses: a coordinator's token always belongs to the owner, and a topic's name is its stream's.
A next attempt must pass the requester to every call of the coordinator, and check the right on the stream of each offset.

**Partial fix.** `GroupIdCheck` refuses a cluster admin's reset, deletion, description or offset fetch of an existing `PRINCIPAL/GROUP`, unless the admin's principal has a group of that id.
It searches with the token's own rights. That admin can create a token of the principal instead. `group reset` and `group delete` refuse the name of a Kafka group.

**Open.** No admin can manage another principal's Kafka group with its own token. An admin of some streams does not see it, and its reset still succeeds on a new group of its own.

**Rejected.**
- The rule of reader groups, that every `/` names an owner: Kafka group ids may contain one, and existing groups would lose their offsets.
- Letting the token name the table at the container: the rules see only a request, so they could not limit changes of the members' entry to groups of the admin's streams.
- Choosing the coordinator by the id's last component: nodes of two releases would disagree during a rolling upgrade.
- A refusal for an admin of some streams: the search needs the node's rights, and would disclose which groups exist.

**Cost.** Up to two searches of the tables for each such request of a cluster admin with a `/` in the id (counted, not timed). A member's commit and other tokens need none.
A cluster admin's consumer that assigns its own partitions cannot start a group whose id is the name of another.

**Tests.** `KafkaGroupOwnersTest`, with three expected failures, and `KafkaIT.managesGroupsAndTheirOffsets` for the commands.
