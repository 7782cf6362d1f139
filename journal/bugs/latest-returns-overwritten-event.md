# A lookup returned an overwritten event during a truncation

**Found by** a model tester of suspected races. A key had `old` in one container and, after a split, `new` in another. While a truncation
had reached only the second container, 339 lookups returned `old`.

**Cause.** Each container dropped its expired events without saying so, and the client filtered by the start time of its cached layout.
The merge then selected the other container's earlier event.

**Fix.** A page reports how far the start time may have moved (`LatestEvents.maxStartTimeMicros`). The client applies the start time once, after the merge,
and first asks the controller for it if the merged event is before that bound. A container that does not know the stream reports the greatest bound, since
a deletion can overtake in the same way.

**Rejected.** Returning expired events to the client: the key index removes them, so absence would still be ambiguous. Filtering by the containers'
expiry times alone: that leaves [the grace period](latest-returns-event-before-start.md).

**Test.** `LatestExpiryTest.omitsAnOverwrittenEventWhoseContainerHasNotAppliedATruncation` delivers the expiry to one container, so it needs no race.
**Cost.** Two ignorable components on the wire. The race remains while a container or the client runs the previous release.
