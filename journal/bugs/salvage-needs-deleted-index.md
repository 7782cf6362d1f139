# An hour after a restore, the salvage could not read the untiered events

**Found by** a model tester of restore. `read --from` failed for an index pack that the restored cluster had deleted.

**Cause.** The seek walked finished segments, which are only in the index. The new owner of the bucket replaces and deletes those objects.

**Fix.** A seek to a time after the last tiered event needs no object ([untiered-read-needs-object-store](untiered-read-needs-object-store.md)).
That is not enough: the time that `restore` prints usually precedes some tiered events, whose chunks are deleted too, and a read must fail at a
missing chunk. No single time or cut separates tiered from untiered events, because containers tier independently. The procedure therefore uses
`read --untiered` (`UntieredReader`), which reads each segment's journaled events in id order and follows no lineage.

**Test.** `SalvageTest.seekNeedsNoObjectThatTheRestoredClusterHasDeleted` and `untieredReadReturnsEveryUntieredEventInKeyOrderWithoutTheOldObjects`.

**Cost.** An option, and `TierstreamClient.createUntieredReader`.
