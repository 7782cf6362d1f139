# With a size limit, the lookup of an untiered event needed a controller quorum

**Found by** a model tester of the lookup fixes, as a regression of [latest-returns-event-before-start](latest-returns-event-before-start.md).

**Symptom.** With the only voter paused and a cached layout, a lookup of an untiered event got no response if it also asked a container without untiered events.

**Cause.** Such a container bounds the start time of a size limit by `Long.MAX_VALUE`, and the client compared every event with the greatest bound of all pages.

**Fix.** A page reports the bound of a limit apart from the start time that its container knows, and also its first untiered append time.
A limit passes no untiered event of any container, so an event at or after that time of its own page needs no check for a limit.

**Rejected.** Comparing an event only with the limit's bound of its own page. It needs one component less, but would miss a change of settings that only another container has received.

**Test.** `LatestExpiryTest.needsNoControllerForAnUntieredEventWhileAnotherContainerHasNone`.
**Cost.** Two more ignorable components of `LatestEvents` at level 5.
