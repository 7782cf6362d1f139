# Without the voters, an idle writer whose segment had been removed stalled

**Found by** a model tester of the clients.

**Symptom.** A stream scaled 10 times while a writer was idle, and a truncation removed the writer's segment. Then all voters stopped, and the writer stored nothing until one returned.

**Cause.** `GetSuccessors` returned nothing for a removed segment, so only the controller could name a later one.

**Fix.** The container returns the stream's first retained layout, and the writer follows the lineage from there. Skipping segments loses no deduplication state: the containers hand it from
parent to successor at each seal, and the controller's answer skips segments in the same way. `PartitionWriter` now ignores the segments of other partitions.

**Failed attempt.** With the container's change alone, `PartitionWriter` adopted the segment with the greatest id, and appended to another partition.

**Tests.** `RemovedSegmentWriterTest`, which includes the retry of an event that was stored in the removed segment.

**Cost.** That answer has the size of a layout.
