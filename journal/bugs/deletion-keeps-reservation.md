# After a deletion, an empty cluster still refused new streams

**Found by** a model tester of the size limits.

**Symptom.** The writer entries of the only stream took a third of a 128 MiB journal. After its deletion, every creation was throttled.

**Cause.** Only a checkpoint lowers a container's reservation, and an idle container writes one only when an estimate of its state shrinks. That
estimate had neither writer entries nor boundaries, and was compared only after a commit.

**Fix.** While checkpoint space is low, a checkpoint also follows every removal of a stream, whatever state it had, and a decrease of the writer entries.
Both are checked periodically. Such a checkpoint waits until no untiered event precedes the last one, so that they cannot fill the journal
during an outage of the object store.

**Test.** `CheckpointReservationTest`.

**Cost.** Up to one checkpoint every 2 s while streams are deleted and checkpoints need over an eighth of the journal.
