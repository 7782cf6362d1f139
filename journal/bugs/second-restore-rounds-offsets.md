# After a second restore, offsets exceeded 2^53

**Found by** a model tester of the specifications.

**Symptom.** node-rdkafka, which keeps offsets in doubles, skipped every fourth record across restarts.

**Cause.** The origin of a restored key range topic was the generation times 2^52, which left room for 15 changes of the partitions in every generation. The second restore has generation 3.

**Fix.** The origin follows the topic's last one, and passes one interval of 2^48 for each generation since, and one more. That keeps it apart from a restore or a change that the bucket does not record. Its low bits
have the generation, so a repeat keeps it. A smaller interval was rejected, since stored origins and commits are read with this one. There is no format change.

**Limit.** There are 32 intervals, and a restore takes three, so the eleventh restore exceeds 2^53, or an earlier one after changes of the partitions. A topic that an earlier release restored once has room for five more, and one that it restored twice stays beyond.

**Tests.** `TopicRestoreTest`, and `RenumberedOffsetsTest.offsetsAreExactAsDoublesAfterSeveralRestores`.

**Cost.** Restores and changes of the partitions share the intervals, so fewer than 15 changes can follow a restore.
