# One node's slow link to the object store stalled all keys

**Found by** a model tester of history. With one node's uploads limited to 5 Mbit/s, appends waited for up to 48 s, and status reported no problem.

**Cause.** The uploads succeeded, so the store had no symptom. Its untiered entries filled every journal, and all containers were paced to its link.

**Fix.** The comparison of upload speeds that also detects [hung uploads](hung-uploads-stall-all-keys.md). It needs a faster upload of another store
in the same period, so a slow store whose peers are idle keeps its containers, and status reports `appends_throttled`.

**Tests.** `GreyFailureTest.storeWithSlowUploadsLosesItsContainers` and `ProbationTest.slowUploadCountsOnlyIfAnotherStoreHasUploadedFasterMeanwhile`. **Cost.** No further one.
