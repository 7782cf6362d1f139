# One broken link kept a full journal full

**Found by** a model tester of history.

**Symptom.** The journals filled during an object store outage, and the link between two nodes broke. After the object store returned, free space stayed at
20% and no append was acknowledged.

**Cause.** A replica learned a log's start only from its owner. Each of the two nodes held the other's entries in nearly every file, and every log wrote to
one of them.

**Fix.** A replica whose request to an owner fails also sends `RelayTruncation` to the other replicas in turn. The relay asks the owner, and answers with the
start that it then knows. Asking peers only for their starts would not suffice: if just the cut-off replica is short of space, nobody asks the owner to
truncate. The controller's copy of the start is too stale, since it changes only with whole extents.

**Tests.** In `ReplicationTest`, `aReplicaThatCannotReachAnOwnerStillLearnsItsStart` and `aReplicaThatCannotReachAnOwnerStillAsksItToTruncate`.

**Cost.** One new message, sent twice a second for each container whose owner does not answer. Status reports the link only as `under_replicated`.
