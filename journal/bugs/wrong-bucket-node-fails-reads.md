# One node with a wrong bucket failed history reads through all nodes

**Found by** a model tester of access.

**Symptom.** A fourth node was added with another, empty bucket. A quarter of the chunks then failed for good, with `object_not_found` or `CORRUPT_MESSAGE`.

**Cause.** A reader took one store's `OBJECT_NOT_FOUND` for the bucket's. The node also kept its containers, whose index reads and tiering use that bucket.

**Fix.**

1. A store whose bucket has no owner record answers `UNAVAILABLE` for a missing chunk. That also protects older clients, and holds for any number of such nodes.
2. `HistoryClient` takes a chunk for missing only once a majority of the stores lack it, or [all others fail](missing-chunk-awaits-majority.md). That covers an old copy, which has the owner record.
3. `BucketlessStores` moves the containers off the stores that report `bucket_refused`, once that set has been the same for 10 s. Without the delay, the loss or return of the common bucket would move all containers to the store that notices it last or first.

**Limit.** A store on an old copy keeps its containers, and reports `bucket_incomplete`. Reads of their index pages can fail, and so can those of a store with an empty bucket until its containers have moved.

**Cost.** A missing chunk is requested from half of the stores and one more, in turn. While no store has an owner record, reads of history wait as in an outage, where they failed before.

**Test.** `PartialBucketAccessTest`.
