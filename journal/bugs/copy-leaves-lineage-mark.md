# A copied cluster's lineage mark made a seek skip events, and a truncation remove unexpired ones

**Found by** a model tester of the operator's tools. After the procedure for a copied cluster, 200 of 1,200 events remained, or reads hung.

**Cause.** The copy scaled a stream and stored a mark. The original later allocated the same segment ids, and nothing tied a mark to the
history that wrote it. Readers started at its segments, and a truncation made it the stream's start, which removes all lower segments.

**Fix.** `LineageMarkSearch` uses a mark only after every container of the stream has confirmed what it claims: its segments exist with the same
range and container, none has a successor below the mark's id limit, and every other segment below that limit is sealed and has no event at or
after its time. Otherwise it tries the preceding mark. This needs no new format, and covers the marks of earlier releases, rollbacks and restores.
An incarnation id in the mark would not have sufficed, since a container forgets its incarnations after a day.

**Test.** `ForeignMarkTest`.

**Cost.** A seek or truncation that finds a mark makes one more request to each container of the stream, which searches its index for each of its
segments in the mark. A seek waits about 5 s for a container that does not answer, and then walks from the stream's start.

**Limit.** The check cannot see slices that have expired. By reading, a saved cut whose from time has expired could pass those events without
`DATA_EXPIRED`, if the copy's mark has exactly the segments of a later layout of the original. No unexpired event is affected.
One attempt did not reproduce that: in `ForeignMarkTest.cutBeforeExpiredEventsFails`, the stream starts at the mark's segments, and a cut at its first segments still gets `DATA_EXPIRED`.
A cut whose filter skips the expired events of some segments was not tried.
