# A group refused the second run of `read --group --event-from 1h`

**Found by** a model tester of the client's fixes. The same command worked once, and then failed with `INVALID_ARGUMENT` until the group was reset.

**Cause.** The fix of `group-filter-mismatch-skips` compares the members' filters, and a duration resolves to another time in each run.

**Fix.** The group stores and compares the duration, and each member resolves it as before. A later run selects nothing that an earlier one has discarded.
That is false for a relative `--event-to`, which `read --group` now refuses before it creates the group. Accepting any later lower bound
would let a mistyped time discard the group's events. Reusing the first run's time would print events older than the duration.
Resolving it in each member made members skip each other's events, so `relative-event-time-join-skips` reuses that time after all.

**Test.** `EventTimeIT.resumesAGroupWithTheSameRelativeEventTime`.

**Cost.** A new component of `GroupFilter`, stored and on the wire. A Java application that computes the bound from the present must declare it with
`ReaderOptions.withEventFromAge`.
