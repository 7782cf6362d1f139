# The manual's procedure for a lost bucket did not work

**Found by** a model tester of the operator's tools.

**Symptom.** After the bucket was lost for good, the manual had the operator write `owner/0` into an empty one. With an index root in its log, a container then never wrote a manifest
again, but still moved events from the journal into chunks that no restore could find. A cluster that had once been restored did write manifests, but a restore refused them for the missing `owner/1` (`lost-bucket-after-restore-not-restorable`).

**Cause.** The procedure was wrong: a log refers to its index, and cannot continue without it. No release could.

**Fix.** Such a container keeps its events in the journal ([old-bucket-copy-takes-uploads](old-bucket-copy-takes-uploads.md)), and the manual and the problem's message name the procedure that works: salvage
with `read --untiered`, into a new cluster. A command that makes a cluster forget its history would be a new feature, and a new way to lose one.

**Test.** `BucketSafetyTest.uploadToAnOldCopyOfTheBucketDoesNotCount` shows that the events stay in the journal. The tester's script follows the removed procedure, and so still fails.

**Cost.** Clients must move to the new cluster.
