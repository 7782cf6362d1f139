# A filtered group failed for an expired segment without its keys

**Found by** a model tester of clients. Every run of a periodic job ended with `DATA_EXPIRED`.

**Cause.** A member needs the successors of a segment that it skips, and a truncation had removed them.

**Fix.** The member sends the stream's start to the coordinator, which replaces all of the group's expired segments in one record, unless one overlaps
the selected keys. Finishing each segment by itself, as suggested, is wrong after a merge: the merged segment would wait forever for keys that had
passed it, and its selected events would be skipped silently. A reader verifies only the segments of a cut that overlap its keys. A removed segment
that overlaps the selected keys still fails the group, since nothing shows that it had no selected event.

**Tests.** `GroupFilterTest.passesExpiredSegmentsWithoutSelectedKeys`; `failsIfAnExpiredSuccessorHadSelectedKeys` guards against a skip.

**Cost.** A new request, `SkipExpiredSegments`, and a new journal record.
