# One Kafka producer's backlog delayed and dropped the records of a stream's other producers

**Found by** a model tester of the fix for [the quota livelock](quota-livelocks-plain-producer.md), which caused it. No release has it.

**Symptom.** Default `kcat` sent 40 s of an ordered stream's quota to one segment. Other producers sent 10 small records a second to another segment.
With `acks=0`, 74 to 121 of 350 were stored. With `acks=1`, the median latency rose from 12 ms to between 6.6 and 9.9 s.

**Cause.** `KeyedWindow` had one FIFO queue for all connections, so a small batch expired behind another connection's backlog.
It also identified a connection by its `abandoned` condition, which is one instance for all with `acks=0`. One expiry failed the batches of them all.

**Fix.** Each connection has a queue, identified by its `ProducePipeline`, and an expiry fails only that queue.

- The queues send one batch each in round-robin order. Only one batch is sent in part at a time, which keeps the livelock fixed.
- While the window is full, whole batches use a bypass window of the same size, shortest queue first. A batch qualifies if its connection then has at most one window in flight.

The case now stores 350 of 350, with a median latency of 14 to 19 ms.

A batch larger than the window waits for one batch of each other connection, and times out if that takes 15 s. With `acks=0`, it [keeps waiting](unacknowledged-batch-expires.md).

**Tests.** In `KeyedProduceTest`: `storesSmallBatchesPromptlyDuringAnotherConnectionsBacklog` and `keepsAnotherConnectionsBatchWhenABatchWithoutAcksExpires`.
`storesTheBacklogsOfSeveralConnectionsOnceAndInOrder` guards the earlier fix.

**Cost.** Several connections can have two windows in flight, so the smallest limit is about 64 KiB instead of 32 KiB. The duplicates under quotas that need 15 s for that were
[another bug](quota-outlasts-producer-timeout.md).
Each arrival and acknowledgement scans the connections that have unsent batches.
