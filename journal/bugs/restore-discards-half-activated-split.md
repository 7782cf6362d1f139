# A restore deleted tiered events of a split that was only partly activated

**Found by** a model tester of restore.

**Symptom.** The controller was lost between the activations of a split's successors. Writers continued on the active ones. The restore
reported a time 13 s after 2,000 tiered events, restored none of them, and their chunks were deleted.

**Cause.** `FrontierSearch` passed an operation only if every successor was activated, and lowered the time only for several parents.

**Fix.** It passes an operation whose parents are all sealed and tiered as soon as one successor was activated. The others are created
empty, with their parents' last append time, as missing start segments are. Only lowering the time would have broken the promise of a
[flush](flush-before-activation.md).

An operation with a successor that an earlier restore has discarded is not passed, since that id must stay removed. An operation with no
active successor is not passed either: it has no events, and a partition's successor needs its parent's offsets.

`AddRestoredStream` also waits for the activation of the new segments. Until then, a sealed segment of the frontier names its lost successors.

**Test.** `RestoredStateTest.keepsTheEventsOfAHalfActivatedSplit`. `RestoreTest` also passed with 120 seeds.

**Cost.** One more request to each container that lacks a segment, and one activation for each batch of 64 streams.
