# Under a steady load, a store that had been slow several times kept a low share

**Fixed.** Found by a model tester of placement. It came with the [limit on moves](balancer-never-settles.md), and was never released.

**Symptom.** One of three stores ran at half speed four times in 40 s. It then kept 22% of the events, and would have needed about 24 minutes for the rest.

**Cause.** The limit was lifted once, for 10 s, when the store's weight rose above 0.35. Each relapse doubles the time of that rise, from 4 s to 4 minutes, so most of it came later.

**Fix.** Each container records the weight that its load last followed. Among up to five loaded stores, a rise of a quarter above it, or to 1, lifts the limit again.
The record falls only while the store is slow, the container is not active or the load is changing. So a recovery has at most five such steps, and a weight that only varies has none.

**Rejected by reasoning.** Lifting the limit while the weight rises. Moves would then follow the noise of all stores for up to 4 minutes.

**Cost.** A store that is slow only under its full share gets that share back, and loses it again, at intervals that grow to minutes.

**Test.** `RecoveredStoreTest`, in which the loads differed by factors of 2.1 and 2.7 after four and seven slow phases. It also checks the limit after the recovery.
In one rerun on processes, the store had 29% of the events 37 s after the last fault, and 30% at the end.
