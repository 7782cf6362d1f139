# Nodes exited at a restart after their bucket was emptied under load

**Found by** a model tester of the core.

**Symptom.** The bucket was emptied under load, and every node that restarted exited. Appends and untiered events were unavailable. Nothing was lost.

**Cause.** A chunk upload starts on the last reading of the owner record, so each node left one uncounted chunk in the empty bucket. At the next start, that was a history without a record.

**Fix.** A node that has run in its cluster before ignores objects under `data/` and `index/` for that verdict. It runs, reports `bucket_refused` and changes nothing. A claim still needs an empty bucket.
Deleting the chunk after its failed confirmation was rejected: a repeated request may have committed the same key. A first attempt applied the rule to all nodes, and
`newClusterRefusesACopyWithoutOwnerRecord` failed.

**Test.** `BucketSafetyTest.clusterRestartsOnAnEmptiedBucketWithAChunkOfItsOwn`.

**Cost.** None.
