# In an outage, former voters made the status name removed voters

**Found by** a model tester of the fix of [former-voter-never-rejoins](former-voter-never-rejoins.md).

**Symptom.** After a power cut, voter 9 stayed down. The status advised `declare-lost` for the removed voters 4 to 6, and did not name 9.

**Cause.** Without a leader, a former voter has no view that tells it of its removal. It answered with the condition from its old log, and the client kept that answer.

**Fix.** A node without a view, whose saved voters omit it, redirects a status request, and reports only that it waits for a leader. The redirect includes the saved voters.
In the first version it named only those of the node's snapshot, as another model tester found.

**Tests.** In `MembershipTest`, `formerVoterLeavesTheStatusWithoutAQuorumToTheSavedVoters` and `restartedNodeRedirectsToTheSavedVotersAlsoIfItsSnapshotNamesOthers`.

**Cost.** A voter that stopped before it had saved its own addition also redirects, until it has a view.
