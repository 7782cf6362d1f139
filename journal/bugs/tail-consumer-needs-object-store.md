# A Kafka group at the tail stalled for a whole outage of the object store

**Found by** a model tester of topics.

**Symptom.** A member of a partition with two segments restarted during an outage. It received none of its 200 records, which were all in the journal, until the bucket returned.

**Cause.** The search for an offset began with the rank of the stream's start, which needs the tails of finished segments from the index in the bucket.

**Fix.** It first searches after the last tiered event of the active segments. If one of those has no tiered event, it then searches after the last tiered event of the stream.
Only an earlier offset is searched from the start.

**What still needs the bucket.** A seek by time, since any earlier segment can hold a later event time. Also an untiered offset before the first event of a new segment,
if another partition has tiered later events, since nothing in memory has the last append time of that segment's finished parents.

**Test.** `RangeSearchTest.continuesAtAnUntieredOffsetWithoutTheBucket`. Only its variant with tiered events after the split fails without the fix. The other covers the second step.

**Cost.** A seek into history takes one or two more round trips.
