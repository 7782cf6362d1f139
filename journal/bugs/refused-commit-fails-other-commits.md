# A refused Kafka commit failed the group's concurrent commits

**Found by** a model tester of the clients.

**Symptom.** With the groups' space full, a member's commit of a new partition was rightly refused. A simultaneous commit of an existing offset got `GROUP_MAX_SIZE_REACHED` too.

**Cause.** `TableHandle` combines waiting updates, and passed a refusal for size to all of them and to every later one.

**Fix.** It repeats the parts of such an update one at a time. Those after the refused part get a retryable error.

**Test.** `GroupCoordinatorTest.refusesOnlyTheUpdateThatIsTooLargePermanently`.

**Cost.** A round trip for each part of a refused update.
