# A restore into smaller journals timed out without a cause

**Found by** a model developer, on a local cluster.

**Symptom.** 70 streams of 501 segments with long boundaries were restored from journals of 2 GiB into one of 128 MiB. After two minutes, `restore` reported that a
container had not responded, and the status that tiering had to free the journal.

**Cause.** A container writes the state of its manifest as a checkpoint, whatever its size, and answers a step of the restore only after that has committed.

**Fix.** While checkpoints have filled the journal, a container refuses the steps at once, and names their size and `journal.capacity`. After a restart with a higher capacity, the
same cluster finishes the restore. A check by the controller would come too late, since the containers load their manifests before it learns of any stream.

**Test.** `CheckpointReservationTest.refusesTheStepsOfARestoreWhoseCheckpointsFillTheJournal`. **Cost.** None.
