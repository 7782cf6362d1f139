# The busiest store kept its containers on a slow link

**Found by** a model tester of the core. Release 2 has the same rule.

**Symptom.** One node's link had 48 Mbit/s before one writer sent it 4 MB/s under one key. The other nodes were idle. Appends waited 14 to 16 s for as long as the load ran, and status had no problem.

**Cause.** A slow store counted as saturated if it committed over half of the peak rate of any store. The busiest store sets that peak itself.

**Fix.** If the store's loops are punctual, then its link or disk limits it, and another store is assumed to commit 20 MB/s. That assumption ends once a second store
has been slow under load, so overload of small machines causes at most one probation in ten minutes.

**Test.** `ProbationTest.busiestStoreOnASlowLinkLosesItsContainers`.

**Limit.** The busiest store keeps its containers on a link that commits over 10 MB/s. Its segments still spread to the others, unless one key has all the load.
