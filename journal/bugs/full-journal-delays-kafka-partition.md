# A full journal delays a Kafka partition that has an idle segment

**Open.** Found by a model reviewer of the known limits.

**Symptom.** Acknowledged events of the partition's other segments are delivered late, by up to the time for which the journal has been full.

**Cause.** The partition needs a logged bound on the idle segment's append times. A full journal logs those at doubling intervals, to save its reserve.

No fix has been built.

**Test.** `ThrottlingTest.fullJournalBoundsAppendTimesWithinSeconds`, which is expected to fail.
