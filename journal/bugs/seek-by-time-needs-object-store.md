# A seek by time needs the object store for an untiered record

**Open.** The request fails with a retryable error, and no answer is wrong.

**Found** while fixing [tail-consumer-needs-object-store](tail-consumer-needs-object-store.md), and shown in the simulator only.

**Symptom.** During an outage of the object store, ListOffsets by time fails on a partition of an ordered stream, although the first match is untiered and a fetch at its offset succeeds.
The nodes restarted during the outage. After a restart 30 s before it, or with an index that was still in memory, the seek succeeded.

**Cause** (by reading). Any earlier segment can hold a later event time, so `EventTimeSeek` visits every segment from the stream's start. Their index pages are in the bucket.

**Not attempted.** A container could store the greatest tiered event time of each stream, so that a later seek skips the history. That needs a new stored field.

**Test.** `TimeSeekOutageTest.findsAnUntieredRecordWithoutTheBucket` is expected to fail.
