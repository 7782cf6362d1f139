# Repeated checkpoints fill the journals for good

**Open.** **Found by** seed 73 of the simulator, after unrelated changes had shifted its trace. The last release has the same rule; it was not run there, nor on real processes.

**Symptom.** Five nodes have five replicas, with journals of 256 KiB. One machine is lost, and another has a hung and full disk. After the faults have healed, two journals have 0 free bytes, and no container commits again.

**Cause**, from the trace. Logs whose owner could not work pinned the old files. The replicas kept requesting truncation, also of the files with the newest checkpoints. `LogTruncator` lets a log without untiered
windows spend the final reserve on such a checkpoint, but does so at every request. Two logs wrote one about every 50 and 100 ms, down to 0 bytes. The pinning logs then had no space for the checkpoints that would have freed the files.

**Tried.** Spending the reserve only once until the log has space again. The seed then passes, but any change shifts its trace, so that shows little. It has had neither a test of its own nor the other tests of full journals, and is not merged.

**Test.** `SimulationTest.continuesAfterLogsWithoutAnOwnerHavePinnedFullJournals` is expected to fail, and the sweep leaves that seed to it. It needs a directed scenario, since a later change can make the seed pass.
