# Simultaneous HTTP reports exhausted a node's heap

**Found by** a model tester of the clients. 1,500 simultaneous `GET /v1/streams/NAME/segments` for a stream of 10,000 partitions, 2.3 MB each,
ended the node with `OutOfMemoryError`.

**Cause.** Only `/files` was charged to a budget. Nothing bounded how many other reports were collected at once, or how many unread bodies were held.

**Fix.** `StreamReports` estimates a report's memory from the stream's layout, and `ReportQueue` starts it when that is free, or answers 429 after 5 s.
Small reports have their own queue. `ResponseMemory` counts, for the whole node, unread bodies and what a group listing learns later: committed
offsets, lags and searches. A fixed number of concurrent reports was rejected: one low enough for wide streams would let a few that wait for a
failed container block all others.

**Tests.** `HttpResourceLimitsTest.reportOfAWideStreamWaitsForMemoryAndIsThenRefused` and `refusesLargeResponsesWhileUnreadOnesFillTheMemory`.
**Cost.** One more layout request for each report. Large reports that wait for a failed container can cause 429 for those of other streams.
