# A flush never completed with object writes over 3 s and a running reader group

**Found by** a model tester of history.

**Symptom.** `stream flush` failed after its timeout of 120 s. The group's commits made every repeat wait for a newer manifest.

**Cause, fix, test and cost.** See [flush-never-ends-on-slow-bucket](flush-never-ends-on-slow-bucket.md).
