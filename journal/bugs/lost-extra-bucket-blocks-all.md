# The manual had no recovery from a lost extra bucket

**Found by** a model tester of the operator's tools.

**Symptom.** An extra bucket was lost for good. After a restart, the nodes used no bucket, also with an empty one in its place.

**Cause.** Nodes [never mark a bucket twice](empty-extra-bucket-marked-at-restart.md), since an empty one may be a substitute. Only the operator knows that it is not.

**Fix.** [The manual](../../docs/operations.md#object-store) has the operator recreate the marker and the containers' last objects, and truncate the streams. No code changed.

**Test.** `LostExtraBucketTest` follows the steps in the simulator: on running nodes, after a restart, and with markers of format version 2. It checks that the new bucket takes
chunks, that status has no problem, and that exactly the events after the loss are read, also after a restart and a restore. It fails if step 2, 3 or 4 is omitted.

Also by hand, with three nodes and three buckets as separate processes, once with buckets of format version 2 and once of 3. Before the steps, a flush
timed out. After them, flushes succeeded, the new bucket took uploads, and a restart and a restore each returned all 600 events that the truncation had left.

**Cost.** The truncation also expires the earlier events in the other buckets.
