# `declare-lost` did not reach a voter that was added after the last snapshot

**Found by** a model tester of the fixes of the status.

**Symptom.** Voter 4 had replaced 3. After a power cut, 2 stayed down, and `declare-lost 2` with the endpoints 1 to 3 timed out.

**Cause.** Without a leader, a restarted voter redirected the client only to the voters of its snapshot.

**Fix.** Until a node has a view, its redirects include the saved voters.

**Lead, only read.** `Controller` uses the snapshot's voters also to decide whether a declared loss starts a salvage.

**Test.** `MembershipTest.restartedNodeRedirectsToTheSavedVotersAlsoIfItsSnapshotNamesOthers`. **Cost.** None.
