# A filtered group expired although it had committed every selected event

**Found by** a model tester of the core.

**Symptom.** A stream was truncated between a member's poll and its commit. The commit succeeded, and every later member failed with `DATA_EXPIRED`, although only excluded events had expired after the group's position.

**Cause.** `FilteredGroupScanner` stopped at the first selected event after the committed position, and recorded nothing. A member could hold that event.

**Fix.** From feature level 5, the scan reads on, and reports the end of each segment's selected events. The coordinator logs them as a `PendingSkip`, which takes effect when the group has reached them all.
A later scan of a group with members continues at its time, and adds to it. A member whose read fails meanwhile applies the skip if it has polled the selected events of its own segments. A reset or a restore discards it.

**Rejected.** Delaying the expiry until members have committed lets a client block retention. Keeping the ends only in the coordinator's memory loses them at a failover.

**Wrong guess.** The first test passed without the fix: a commit also passes the excluded events that follow in the same slice.

**Test.** `LateCommitTest`.

**Cost.** The scan of a lagging group reads all its expiring events instead of stopping at the first selected one; without members that happens once. Format version 5 has one more component in a request, a record and the group's snapshot.
With selected events in more than 10,000 segments, the scan records nothing, as before.
