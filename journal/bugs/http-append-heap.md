# A burst on open HTTP uploads ended the node with OutOfMemoryError

**Found by** a model tester of edges. 200 uploads with keys of 400 bytes each sent 300 KB of short lines.

**Cause.** `AppendHandler` encoded a whole part of the body before it checked the budget, and did not charge each record's copy of `key`.

**Fix.** Lines stay in the splitter, and are encoded in batches that add at most 256 KiB of objects and keys. The budget is checked before each
batch and each part. Beyond the limit, the request gets 429 once its earlier lines are stored.

**Tests.** `HttpResourceLimitsTest`.

**Cost.** An upload that is in progress can get 429 sooner. The parts that a paused connection has already read are still not charged; they are off the heap.
