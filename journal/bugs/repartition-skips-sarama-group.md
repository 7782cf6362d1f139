# After a change of the partitions, a Sarama group skipped all its unread records

**Found by** a model tester of the specifications.

**Symptom.** A group with 400 unread records started every partition at its end.

**Cause.** Only a Fetch translated an offset of an earlier numbering. Sarama compares the commit with the earliest offset, and resets without a Fetch.

**Fix.** OffsetFetch returns the commit in the present numbering. For clients other than Java, it also raises a prefix topic's commit to the earliest offset.
Returning it only when it precedes the earliest offset was rejected: that needs the same search, and Kafka's tools would still compute lags across numberings.

**Tests.** In `RenumberedOffsetsTest`: `commitFromBeforeAChangeOfThePartitionsIsTheStartOfEach` and `translatedCommitNeedsNoSecondSearch`.

**Cost.** The first OffsetFetch of such a commit runs a search, which can need the object store. During its outage, the request then fails retryably for all topics that it names.
The results are kept, so that a retry for many partitions makes progress.
