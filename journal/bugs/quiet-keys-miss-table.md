# The quiet key ranges of a busy stream stayed out of its table

**Found by** a model tester of the clients.

**Symptom.** With default settings and five small topics, the table of a stream advanced for its busy key range only. Quiet ranges in other
containers were missing until their compaction, for up to a day, while the status was healthy. The last window of a bulk import has the same cause.

**Cause.** Each container decides for each window whether a stream is small and shares a chunk. The table writer compacted shared slices only if they
hid a chunk of the stream's own, which a quiet segment never has.

**Fix.** A table that gains a chunk gets a `CutTarget`, and each update compacts the stream's shared slices until the cut reaches it. After a tiered
chunk, the target is the stream's tails, and is renewed once for the end of a burst. After a periodic compaction, it is the tiered events. The writer's
own compactions set no target, so a stream with only shared slices still gets no object in each interval. Targets are not stored: the stream remains
changed, and the next writer takes the tails again.

**Test.** `TableWriterTest`.

**Cost.** A stream with a chunk of its own in one container gets one in each of its containers with new events, in each interval, regardless of
`compaction.rate`. That includes up to four small streams for each container that has no more. A burst can end with one more table version. After a
failover, each changed stream is compacted once more. No format changed.
