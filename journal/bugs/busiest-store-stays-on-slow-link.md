# The busiest store keeps its containers on a slow link that commits over 10 MB/s

**Open.** It is the remainder of [another bug](saturated-slow-link-keeps-containers.md).

**Symptom.** Its appends wait for as long as the load lasts, if one key has all of it.

**Cause.** The store counts as saturated, since no other has shown a higher rate.

No fix has been built.

**Test.** `ProbationTest.busiestStoreLosesItsContainersOnASlowLinkThatCommitsOver10MegabytesASecond`, which is expected to fail.
