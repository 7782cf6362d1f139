# A member with a filter discarded events for its whole group

**Found by** a model tester of clients. One `read --group G --key K` made the group skip the events of all other keys.

**Cause.** Excluded events count as processed, and the group did not record a filter.

**Fix.** The first join stores the keys and event times with the group, and the coordinator refuses any other filter. A wider one is refused too,
since the narrower members would skip its events. A reset clears the filter only if no member remains, and a restore keeps it. A group of format 1 or
2 has no record of its filter, so it takes that of its first member after the upgrade.

**Tests.** `GroupFilterTest.refusesAnotherFilterAlsoAfterAPowerCut` and `forgetsTheFilterOnlyAtAResetWithoutMembers`.

**Cost.** New components of `GroupSnapshot`, `GroupStarted`, `MemberJoined` and `AttachMember`. A job that passes a duration as `--event-from` to a
group was refused from its second run on, until the fix of `relative-event-time-locks-group`.
