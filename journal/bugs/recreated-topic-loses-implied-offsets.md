# A deleted topic's commits made a group skip added partitions

**Found by** a model tester of topics.

**Symptom.** A topic of four partitions was created again with one, and later got four. A group with `auto.offset.reset=latest` skipped 308 of 400 unread records.

**Cause.** A commit stores the offsets that it implies for the other partitions, unless the group has an entry for them. The coordinator knew only the entries' keys, which have no stream id, so those of the deleted topic counted.

**Fix.** The coordinator keeps each entry's stream id. Reading the table before every commit was rejected: it would lose the guard against overwriting a concurrent commit.
A change of the partitions is now [refused while commits exist](repartition-reorders-idempotent-producer.md), so only commits of earlier releases imply offsets.

**Test.** `RenumberedOffsetsTest.commitsOfADeletedTopicDoNotHideImpliedOffsets`.

**Cost.** Each stored offset is decoded once more. Not measured.
