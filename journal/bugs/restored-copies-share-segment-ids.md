# A cut of one restored cluster skipped events in another

**Found by** a model developer who tested a lead, in the simulator.

**Symptom.** Two clusters were restored from identical copies of one bucket, and each got six new events. The second accepted a cut of the first, which lay after its own six.

**Cause.** The generation comes from the bucket's owner records, so both clusters gave their new segments the same ids. A cut has no cluster id, and a restore
keeps the [stream's nonce](cut-of-another-cluster.md).

**Fix.** The first segment id of a generation includes 35 bits of a hash of the cluster id. `CutVerifier` refuses a cut whose last segment id is before
that one, or after the stream's current layout. Cuts of the original cluster stay valid in both. A `BeginRestore` of an earlier release replays as before.

**Limits.** Two restores that earlier releases began still share their ids. If only the other cluster's restore was of an earlier release, its cut names no segment, but
its error can be retryable. A Kafka offset names no cluster, so one that an application carries between the two is not detected, as between two Kafka clusters.
Committed offsets are stored in each cluster, and are not affected.

**Test.** `RestoredStateTest.clustersRestoredFromCopiesOfOneBucketRefuseEachOthersCuts`.

**Cost.** In a restored cluster, opening a cut needs a controller quorum if its segment follows a declared loss of the controller's log, or 2^24 other segments.
A restore in a log of an unreleased build of format 3 replays differently.
