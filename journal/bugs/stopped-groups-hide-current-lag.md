# Stopped groups hid the lag of a group at the tail

**Found by** a model tester of the lookup fixes, as a regression of [metrics-scrapes-exhaust-heap](metrics-scrapes-exhaust-heap.md).

**Symptom.** Beside 120 stopped groups that were 6,000 segments behind, no scrape had the lag of a running group.

**Cause.** Each first attempt took up to 500 ms, 16 at a time, and a scrape ends after 3 s. So it tried only the first 96 groups.

**Fix.** After two fetches of tails, a group keeps its turn only for its share of half of the timeout. A group at the tail needs one fetch, and still has 500 ms for it.

| Rejected | Why |
| --- | --- |
| Only the share | With many running groups on a slow network, it is shorter than their two requests, and all would be repeated |
| Only a limit on the fetches | A group that is a few splits behind would wait behind every stopped group |
| Rotating the order | The metric would be intermittent |

**Test.** `HttpQueryLimitsTest.scrapeReportsAGroupAtTheTailAfterManyStoppedGroups`.
**Cost.** With more than 48 groups in a container that has 16 turns, a group that is far behind yields sooner. Each stopped group still takes three round trips, so enough of them can exhaust the timeout.
