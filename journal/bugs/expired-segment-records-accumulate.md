# The records of expired segments are never removed

**Open.** Found by a model tester of placement.

**Symptom.** At 300,000 segments, a Kafka seek took 10 s and a new group 36 s.

**Cause.** [Retention keeps segment records](../expiry.md) so that old cuts get the right answer, and lags, seeks and new groups walk them.

No fix has been built. One must keep the answers of old cuts right.

**Test.** `SegmentRecordGrowthTest.removesMostRecordsOfSegmentsWhoseEventsHaveExpired`, which is expected to fail. It covers the growth, and not the time of a walk.
