# Commits of a filtered member and cuts of a paced reader filled the heap

**Found by** a model tester of clients. On a stream of 1,000 segments and 2 MB, a member with a key prefix that committed each event held 462 MiB
after 40 s. A paced follower that took a cut after each poll grew by 5 MiB/s, and HTTP reads with `speed` and `cuts` did so slowly in a node.

**Cause.** Each commit or cut reports the position of every segment, and each report was queued behind the buffered events, outside any budget.
The fix of `filtered-cut-expires` had extended this to readers. `CutTracker` had the same mistake: it kept a position for every segment with each unpolled batch.

**Fix.** In `MemberAssignment`, `Pacer` and `CutTracker`, a position replaces the segment's queued one unless an event of that segment follows it.
So there is at most one for each segment and each buffered event. Reporting only cursors that have moved would not do, since unselected events move them.

**Tests.** `MemberAssignmentTest.queuesOnePositionBehindEachSelectedEventForAnyNumberOfReports`,
`ReplayTest.delaysOnePositionBehindEachPacedEventForAnyNumberOfCuts` and `keepsOnePositionOfASegmentWithoutSelectedEventsBehindAnyNumberOfBatches`.

**Cost.** A filtered member with a backlog does one more hash lookup for each event.
