# A salvage joined uncommitted entries of two owners

**Found by** a model developer, in the simulator, while checking whether a torn first entry stalls `ExtentRebuilder`. A torn one does not.

**Symptom.** One owner left an uncommitted entry at index 5. The next wrote other entries at 5 and 6 to one replica, where 5 became corrupt. With an old extent list,
recovery returned the first owner's entry 5 and the second's entry 6, a log that no owner wrote.

**Cause.** `ExtentRebuilder` took the first intact index of an epoch for its start.

**Fix.** Each append carries a commit index at or after the start of its epoch. If no answer has one that reaches the last epoch's first intact index, the owner waits
([salvage-waits-for-corrupt-first-entry](salvage-waits-for-corrupt-first-entry.md)).

**What remains.** If an epoch's first entry was committed and all its copies are lost, an uncommitted entry at that index can still replace it.

**Tests.** `OutdatedExtentsTest.doesNotReplaceTheCorruptFirstEntryOfAnEpochWithAnUncommittedOne` and `recoversIfAPowerLossTearsTheFirstEntryOfAnEpoch`.

**Cost.** A salvage also waits if the last epoch is unlisted and survives only as copies, since every replica that received its appends is gone.
