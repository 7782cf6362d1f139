# Without the voters, a Kafka producer that was idle during a move stalled

**Found by** a model tester of the clients.

**Symptom.** A partition moved, and its old segment went to the index. Then the voter stopped, and the producer's next record waited for its return.

**Cause.** That of [idle-writer-needs-controller](idle-writer-needs-controller.md), whose fix omitted `PartitionWriter`.

**Fix.** After a refusal without a successor, it also sends `GetSuccessors` to the container.

**Test.** `IdempotentProduceTest.findsTheSuccessorOfAnArchivedSegmentWithoutTheController`.

**Cost.** One index lookup after such a refusal.
