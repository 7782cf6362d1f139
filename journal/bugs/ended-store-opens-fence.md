# The heartbeat of an ended store let restarted stores skip the barrier

**Found by** the simulator: seed 1086 at commit aa474811 failed with `NO_PROGRESS`. **Fixed.**

**Symptom.** All nodes restarted on an old copy of the bucket, which two of four containers detected. The other two still wrote their fence records to it.
When the real bucket returned, it lacked those heads. After one more restart no container tiered, and the journals filled. A window could equally have been released to the copy.

**Cause.** A voter told a new store that the [barrier](../fence-chain.md#the-design) had been passed if any live session said so. A session outlasts its process.
In the seed, heartbeats that a partition had held reached a restarted voter after their sender's power loss. A voter without the store role needs no such delay:
it keeps the sessions of stores that have lost power until their timeout.

**Fix.** A voter sends a phase only to a store whose incarnation is in its view, and counts only reports with that view's version. So the reporter ran after the
receiver's start. Witnesses count from every report, as before. The same rule excludes the container phases of ended processes.

A rolled-back log repeats versions, so a delayed heartbeat could still have the right one. A report now has a digest of the members' incarnations instead, which are random.
That case was found by reading, and is tested only in `FenceRelayTest`.

**Cost.** A restarted store learns that the fence is open about two heartbeats later, and only once it is registered. Until then it owns no container.

**Tests.** `DelayedHeartbeatTest` and `FenceRelayTest.restartedStoreIsOpenedOnlyByAStoreThatHasSeenItsIncarnation`. The fix changes the seed's schedule, so it was also
enabled only from the switch to the copy onwards. No container then wrote a record to the copy, and the seed passed.
