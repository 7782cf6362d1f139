# A restart briefly saved old voters

**Found by** a model tester of the fix of [former-voter-status-names-removed-voters](former-voter-status-names-removed-voters.md), which made the status rely on the saved voters.

**Symptom.** After a second power cut, within a second of the restart, real voters reported that they were no voters, and none answered a status request.

**Cause.** A node saved the voters of every view, also of one that a voter sent while it replayed its log.

**Fix.** It saves them only from a view that lists its present incarnation.

**Test.** `NodeAssemblyTest.savesNoVotersFromAViewThatPrecedesItsStart`. **Cost.** A node that never joins keeps the voters that it had saved before.
