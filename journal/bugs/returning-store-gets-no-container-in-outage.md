# A store that returned in an outage of the object store received no container

**Found by** a run of `BenchTieringIT` on busy cores, whose phase `node_return` did not end.

**Cause.** A store that has not reached the bucket within 10 s of its start reports that, and [balancing then moves no container to it](restart-with-partial-bucket-access-stops-streams.md).
That also applied while no store reached the bucket. So the store received containers only if its warm-up and the moves took less than 10 s, as on an idle machine. In the failed run the warm-up ended after 12 s.
The other stores kept its load until the outage ended.

**Fix.** The report does not count once the cluster has opened and every store's requests fail. Ignoring it in every open cluster would have left a store with wrong settings to probation alone.

**That caused a regression**, which a model tester of the start-up comparison found. If two nodes of three had wrong credentials, an outage of the third moved containers to both, and probation takes at most half of the stores.
The report now counts again unless fewer than half of the stores make it.

**Tests.** `PartialBucketAccessTest.nodeThatHasNeverReachedTheBucketReceivesContainersOnlyIfNoOtherReachesIt` and `outageMovesNoContainerToAMajorityThatHasNeverReachedTheBucket`.

**Cost.** A store that still fails after the outage has containers until probation moves them.
