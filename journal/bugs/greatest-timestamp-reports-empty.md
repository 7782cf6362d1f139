# The greatest timestamp of a busy partition was reported as absent

**Found by** a model tester of topics.

**Symptom.** With writers' clocks 2 s ahead, 19 of 168 answers were offset -1, as for an empty partition.

**Cause.** A search by time had two ends. `EventTimeSeek` read up to the cached tails, and the scan up to the partition's end, which includes events that commit after those tails.
`MaxTimestampSearch` forgot the greatest of the last records, and expected that search to find it again.

**Fix.** A `RangePartition` resolves its end once, and both steps use it. `MaxTimestampSearch` keeps the record that it has seen.

**Test.** `RangeSearchTest.findsTheGreatestTimestampWhileEventsFromTheFutureAreAppended`. Its first form appended to one segment, and passed without the fix: the end must be set by another segment.

**Cost.** The seek starts after the end is known, one round trip later.
