# A copy deletes the chunks of an original that is down

**Found by** a model, while it fixed [copy-deletes-original-history](copy-deletes-original-history.md). **Open.**

**Symptom.** A copy of a cluster's current data directories runs on its bucket while the original is down, has no quorum or cannot reach the bucket. After `catalog.deletion-delay`, it deletes the chunks that it has compacted or expired. The original then cannot read their events. The copy has them, unless they have expired there.
After `catalog.orphan-delay`, it also deletes the chunks that the original stored after the snapshot without a manifest, whose events the copy lacks.
A running original is affected too if the copy's deletion delay and three of its listing intervals are both shorter than the original's listing interval, which is at most 30 s.

**Cause.** The copy's disks and the bucket are the same as if the cluster had moved to other machines, and such a cluster must delete its garbage.

**Attempts.** Holds protect an original only while one of its nodes renews them. Permanent holds would not help one that never finds the copy.
Binding the directories to a machine would make every move and every replaced VM wait for an operator, and a cloned VM can keep that identity.
The case of unequal settings needs the original's interval in its log, which changes the format, and was not tried.

**Test.** `CopiedClusterTest.copyDeletesNoChunkOfAnOriginalThatIsDown` is an expected failure.
