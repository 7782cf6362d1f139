# A paced member stalled behind an empty parent segment

**Found by** a model, as a lead. Reproduced in the simulator.

**Symptom.** The oldest event of an untiered stream was in a descendant of empty segments. It was not delivered while 30,000 later events of other segments were delayed.

**Cause.** Those events filled the container's credit window before the successor was assigned, so the container could not push its event.
[paced-read-successor-stall](paced-read-successor-stall.md) had fixed this only for tiered slices.

**First fix.** After a new subscription, the `TailChannel` granted credit for one push beyond the window, and twice as much whenever the last push had been released, up to two more windows.
Each subscription of an empty parent admitted one large push of delayed events, so 30 of them used that credit up. An HTTP read had none.

**Fix.** That credit is deleted. While a segment waits for a full window, the pacer [frees the buffer](http-paced-read-starves-segments.md).

**Tests.** `PacedMemberTest.readsTheSuccessorOfAnEmptyParentBeforeTheLaterEventsOfAnotherSegment` and `readsTheDescendantOfManyEmptyParentsAfterDelayedEventsFillTheBuffer`,
which was an expected failure.

**Cost.** Discarded events are read again, through a new connection to their container.

**Tiered slices.** The first test failed on most other seeds with tiered events. One urgent slice larger than the pipeline's second budget took all of it, and the
descendant's small slice waited behind it. The largest slice of that budget no longer counts against it, which costs at most one slice of memory. Six seeds pass.
The second test needs a later key in the descendant's container, so it creates its stream once all containers are ready.
