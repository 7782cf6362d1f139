# A restore from a copy of the first bucket deleted the original's chunks in an extra bucket

**Found by** a model tester of the operator's tools.

**Symptom.** A trial restore used a copy of the first bucket, with `object-store.extra-buckets` unchanged. Its deletions and compactions removed the running original's chunks from the extra bucket. A read of the original failed after 140 of 2,000 flushed events.

**Cause.** Only the first bucket had owner records. The takeover of a copy did not stop the original, and both clusters accepted the extra bucket's marker.

**Fix.** From feature level 5, the owner of the first bucket keeps an `ExtraBucketClaim` in each extra bucket: its id, its generation, and the URLs at which it reaches both buckets. Claims are numbered and created conditionally.

- A cluster inherits another's claim only if its first bucket has that cluster's owner record, and unless the extra bucket's URL is the claim's while the first bucket's is not. `restore` checks that before it changes anything.
- Every deletion, abort of uploads and fence record in an extra bucket first reads the last claim, and creates one if needed. Each store does that every 5 s too.
- A cluster that finds a foreign claim reports `object_store_failing`, deletes nothing there, and tiers into its other buckets.

**What is proved.** A trial beside a stopped original and a real restore from a backup of a lost first bucket see the same objects and settings, so only the operator can tell them apart. The default is the refusal, and deleting the claims selects the other.
If the copy has the very URL of the original, or the extra bucket is reached by another URL, the restore passes. It then stores its claim before its first deletion. The original notices within 5 s, and no upload that it starts after the claim counts in that bucket,
since that needs a fence record. Its earlier chunks there are then the restored cluster's, as in any restore, and can be deleted. An original below level 5 has no claim and is not protected.

**Rejected.**

| Option | Reason |
| --- | --- |
| Owner records alone | They fence the original, but the trial still deletes its chunks. |
| A veto by the running original | It delays every restore, and does not protect a stopped or partitioned original. |
| A periodic token in all buckets | It refuses every copy of all buckets that is not atomic. |
| A new nonce in the markers | It would fence earlier releases too, but takes two writes that are not atomic, and invalidates all backups of the first bucket. |
| One claim object that is replaced | Tried first. Objects are immutable, which the simulator enforces, and the original could overwrite a new claim. |

**Test.** `ExtraBucketOwnerTest`.

**Cost.** Only with extra buckets: two GETs before each fence record and deletion there, and every 5 s for each store and bucket. A restore that reaches only the first bucket at a new URL needs the deletion of the claims.
