# After `tier-journals`, an unacknowledged event can have the position of a lost one

**Open.** Found by a model reviewer of the command's [limits](../tier-journals.md#limits).

**Symptom.** An owner is cut off during an outage of the object store, and its successor acknowledges events. Only the first owner's directory survives. Its uncommitted events are restored at the positions
of the lost ones, so a group or cut that was past those skips them. Their writers had no answer.

**Cause.** That directory and the bucket equal those of a history in which the events were acknowledged. The linked proof shows that no command can separate the two.

**Not tried.** The proof leaves out logs from before format 4 whose missing epoch a surviving voter's log or an unreferenced chunk would show. The command reads neither.

**Test.** `ReplacedOwnerJournalTest.givesThePositionOfALostEventToNoOtherEvent`, which is expected to fail.
