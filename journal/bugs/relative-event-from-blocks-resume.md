# A group with a relative `--event-from` and an absolute `--event-to` could not be resumed

**Found by** a model tester of positions.

**Symptom.** `read --group g --event-from 20s --event-to T` exited with 2 once T was 20 s ago, and another duration was refused as another filter. Late events stayed unread.

**Cause.** The command and `ReaderOptions.EventTimes` compared the bounds before the member had adopted the group's lower bound.

**Fix.** The order is checked when a reader is created. A member whose relative bound has passed the upper one first fetches the group's. If the group
has no matching filter, the member is refused as before, and creates no group.
The same mistake elsewhere: `--from 20s --to T` was refused for an existing group, which ignores `--from`.

**Tests.** `GroupFilterTest.resumesAfterTheRelativeBoundHasPassedTheUpperBound` and `createsNoGroupIfTheRelativeBoundIsAfterTheUpperBound`, and
`EventTimeIT.resumesAGroupWhoseRelativeStartHasPassedItsEnd`.

**Cost.** In Java, `INVALID_ARGUMENT` for reversed event times comes from `createReader` or `joinReaderGroup` instead of `withEventTimes`.
