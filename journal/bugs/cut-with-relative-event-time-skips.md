# A read that resumed at its cut with a duration as `event_from` skipped events

**Found by** a model tester of clients. After 15 s of downtime, HTTP skipped 77 events and the command 84.

**Cause.** The duration was resolved again, and the later bound passed as a narrower filter. Only a group adopted its first bound, and HTTP did not record the duration.

**Fix.** `EventTimes.continueFilter` takes the stored bound whenever the duration is the same. `ReaderOptions` applies it to its cut, and a member to its group's filter, or to that of the
cut at which the group starts or was reset. Another duration is a new filter, as before. A duration as the upper bound skips nothing: it is refused as wider.

A cut that an earlier release sent over HTTP has no duration, so it needs the time of its `Resolved-Times` header.

**Test.** `EventTimeIT.continuesACutWithItsRelativeEventTime`. **Cost.** A member with a duration makes one more lookup before it joins.
