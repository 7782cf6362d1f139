# A restore never reports if one page of its audit outlasts the request timeout

**Open.** **Found by** seed 1100 of the simulator, after unrelated changes had shifted its trace. The last release has the same audit; it was not run there, nor on real processes.

**Symptom.** The restore has finished, and the cluster is healthy. The operation still fails with a timeout, and so does each repetition.

**Cause.** The last step checks the restored objects in pages of 1,000 index entries, each one request. One container's page took longer than the client's timeout, about 2.2 s in that seed, and every attempt starts it again.

**Tried.** With pages of 100 entries the seed passes. That only moves the limit, and slows the background audit, which has the same pages; it is not merged. A page should end after a time, with a cursor for the rest.
A longer `--timeout` should avoid it meanwhile, which was not tested.

**Test.** `SimulationTest.restoreEndsIfAPageOfItsAuditOutlastsTheRequestTimeout` is expected to fail, and the sweep leaves that seed to it. It needs a directed scenario, since a later change can make the seed pass.
