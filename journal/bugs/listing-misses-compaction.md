# A paged list of chunks could have the same events twice

**Found by** a model fixer, in a unit test, from the lead that `Compactor.mayRewrite` is checked long before a rewrite commits.

**Symptom.** The last page of a listing had a compacted chunk, an earlier page had its sources, and both had the same `compactionCount`. The client
would not start again, so `stream files` and `stream sql` would cover those events twice. It was not reproduced with real processes.

**Cause.** `ChunkLister` read the count before its search. A search that outlasts `catalog.deletion-delay` can find its index pages deleted, and
then starts again on the present index.

**Fix.** The first page reports the count before its search, and each later page the count after it.

**Test.** `CompactionBacklogTest.aListingPageThatRestartsAfterACompactionReportsIt`.

**Cost.** A compaction during the search for the last page now restarts the listing too.

**The rest of the lead** did not reproduce. A commit checks under the index lock that its sources are live, and a pending removal also removes the
rewritten slices. `HungExtraBucketTest.aCompactionDoesNotRestoreASegmentThatIsRemovedAfterItsSelection` and
`ChunkChangeLogTest.aMergeDoesNotRestoreASegmentThatIsRemovedAfterItsSelection` passed without a change.
