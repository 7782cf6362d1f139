# ListGroups returned an admin's groups to another principal

**Found by** a model tester of the security fixes. A regression of 9b458ab4, which no release has.

**Symptom.** While an admin described `billing/invoices-0`, the lists of `billing` sometimes had the admin's groups instead of its own.

**Cause.** The admin's request stored its context in the owner's coordinator. A queued ListGroups read that field later, and searched with the admin's token.

**Fix.** 795a876a removes the [admin's access](admin-reset-misses-kafka-group.md), so a coordinator again has only its principal's tokens.

**Rejected.** Passing the requester to `listGroups` alone: loads, snapshots and layout lookups use the same field.

**Cost.** The bug that 9b458ab4 had fixed is open again.

**Test.** `KafkaGroupOwnersTest.listHasOnlyTheOwnGroupsWhileAnAdminDescribesThem`. It depends on a race: with one group it passed on the faulty code, and with 40 it failed.
