# A prefix topic inherited the commits of a deleted stream

**Found by** a model tester of topics.

**Symptom.** The stream `fleet.eu` was replaced by a prefix topic of the older stream `fleet`. A kcat group skipped the first 600 of 1,000 records, and a Java group got none.

**Cause.** OffsetFetch accepted a commit whose stream id was at least the topic's, and `LeaderEpochs` fenced only lower epochs. Both took a greater id for a stale layout. A prefix topic has the id of its stream, which can be the lower one.

**Fix.** Both compare for equality. Every caller has a layout that a container or a quorum has just confirmed, so the allowance was not needed. `LayoutCache` and `KafkaGroupQuery` also compare ids, but only to decide whether to ask a quorum, and are unchanged.

**Test.** `RenumberedOffsetsTest.prefixTopicHasNoCommitOrEpochOfADeletedStream`.

**Cost.** None known.
