# Scrapes of lagging groups exhausted the heap

**Found by** a model tester of placement. With 40 stopped groups 120,400 segments behind, the third scrape ended the node. The console's listing made it slow.

**Cause.** A scrape followed the lineage of all groups at once, and kept every tail. Its timeout ended only the wait, so each scrape added walks.

**Fix.** `LagCounter` sums while it walks, and keeps only the ids that it can meet again. `LagQuery`, which scrapes and listings share, runs a bounded number of walks, and
withdraws their requests at its timeout. All HTTP reports on a stream stop when their client leaves.

With only a bound on the walks, 32 stopped groups would hide the lag of all others, as they already did in listings. So after 500 ms a walk yields to the groups that have not been tried.

**Test.** `HttpQueryLimitsTest.lagQueryStopsFollowingTheLineageWhenItEnds`.
**Cost.** With many slow groups, a scrape can omit more of them than before. `tierstream_unreported_groups` counts them.
