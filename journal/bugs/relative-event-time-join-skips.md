# A member that joined with the same `--event-from 10s` dropped the group's backlog

**Found by** a model tester of clients. A second member joined to help one with a backlog. One key then lacked events 531 to 2899 of 3,000, with no
error and a lag of 0.

**Cause.** The fix of `relative-event-time-locks-group` compared only the duration. Each member resolved its own bound, and the later one
committed the events between the two bounds as excluded. That reopened `group-filter-mismatch-skips`.

**Fix.** The group stores the first member's resolved bound beside the duration, and the coordinator again accepts only an equal filter. A member that
is refused, and whose filter differs only in that bound, joins again with the group's. That also settles a race of two first members. Keeping the bound only
while the group has members was rejected: a restart of its only member would drop the backlog in the same way.

**Tests.** `GroupFilterTest.joiningMemberWithTheSameEventAgeSkipsNoBacklog` and `laterRunWithTheSameEventAgeKeepsTheFirstBound`.

**Cost.** A later run also delivers unread events that are older than the duration, back to the first bound. Its join takes a refused attempt and one more request.
