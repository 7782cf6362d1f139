# A Kafka group returned to its old offsets when security was enabled again

**Found by** a model tester of the operator's tools.

**Symptom.** A principal's group was continued without security. With security enabled again, its earlier token got the offsets from before, and received committed records again.

**Cause.** The store refused a principal only if it had no table of the group's name. Its table from the first secured period hid the newer one without an owner.

**Fix.** When a client without a token creates a group, the store adds the entry `:superseded` to each principal's group of that name. Such a group is refused like an absent one until the
group without an owner is deleted. The principal's next update removes the entry. Earlier releases treat it as an unknown key, and keep or delete it with the group.

**Rejected.**
- Comparing the tables' versions: in a secured cluster, any commit of a `:shared` token would lock out a principal that has had the same group id for longer.
- Deleting the principals' tables: two principals can have the name, and only one of them is continued.

**Limit.** A group that an earlier release has created without security has left no entry.

**Cost.** One more record for each such group, once.

**Test.** `EnablingSecurityTest.kafkaGroupThatWasContinuedWithoutSecurityDoesNotReturnToItsOldOffsets`.
