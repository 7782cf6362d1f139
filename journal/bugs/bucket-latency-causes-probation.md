# A latency tail of the bucket put a healthy store on probation

**Found by** a model tester of health detection. It was a regression of [hung-uploads-stall-all-keys](hung-uploads-stall-all-keys.md).

**Symptom.** One in ten PUT requests of every node took 12 s longer. In 2 of 3 runs a store lost its containers, and the status blamed its link.

**Cause.** One slow request was a symptom, unless a later upload of at least its size had ended first. Windows vary in size, so the later ones were often smaller.

**Fix.** A slow upload is no symptom once the same store has uploaded 256 KiB or more at four times its throughput, in a request that started later.

**Test.** `ProbationTest.slowUploadDoesNotCountIfALaterOneOfTheSameStoreWasFast` fails without the fix.

**Failed attempt.** Ignoring a slow upload if another store had one as slow in the last 30 s left a probation in 3 of 3 runs.

**Limit.** A store that makes no further upload during a slow request cannot be told from one whose uploads hang, and still goes on probation.
