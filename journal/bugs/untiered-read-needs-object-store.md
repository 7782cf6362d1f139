# A read of journal-only events hung while the object store was down

**Found by** a model tester of history reads. After one split and a restart, `read --from` printed nothing for 45 s.

**Cause.** A seek by time walked the lineage from the stream's start or from a mark, and finished segments are only in the index in the bucket.

**Fix.** `JournalSeek` first asks the stream's containers for their last tiered time and their segments with untiered events. If nothing at or
after the time is tiered, the reader starts at those segments, their descendants and the latest layout. Starting at each latest segment that
is older than the time would not have sufficed: a segment knows neither its parents nor when it was activated, and the time can precede a split.

A seek still needs the index if an empty descendant of a segment with untiered events has already reached it, which takes two epochs within one window.

**Test.** `JournalSeekTest`.

**Cost.** Two messages. A seek in a stream that has scaled sends one more request to the controller and to each of the stream's containers, and waits
for all of these unless one has later tiered events.
