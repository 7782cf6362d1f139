# HTTP's `/files` collected any number of URLs on the heap

**Found by** a design review. It was not reproduced on a cluster.

**Cause.** The listing restarts after a compaction, so it is collected before it is sent, and nothing charged it.

**Fix.** `FileListMeter` charges each page to a budget of the loop. Concurrent lists beyond it get 429, and one list beyond it gets 400, which names
`from`, `to` and `key_prefix`. A listing also ends when its connection closes.

**Tests.** `FileListMeterTest`.

**Cost.** With a heap of 2 GiB and four loops, a response has at most about 170,000 URLs. The CLI and the Java client have no such limit.
