# A truncation returned before the containers had it

**Found by** a model tester of the core, as a lead from the code, and reproduced in the simulator. Readers were not affected, because they take
the start time from the controller. But the bucket did not record the truncation when it returned, so a restore could undo it.

**Cause.** A truncation behind the start time starts no operation, and `awaitExpiry` waited only for operations up to the requested time.
The later one that included it could be pending, for 5 s if retention had started it.

**Fix.** The request also waits for the first pending truncation at or after its time. It does not wait for all of them, because
retention can start one each second.

**Test.** `PendingTruncationTest`.

**Cost.** Such a truncation can take 5 s longer, also if an earlier operation has already delivered its time.
