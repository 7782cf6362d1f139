# An abandoned POST ended the newer request of its writer id

**Found by** a model tester of the listeners.

**Symptom.** A POST timed out on a paused node and was repeated elsewhere. When the node resumed, the client's next request got 409 `session_superseded`.

**Cause.** Sessions are ordered by when a node opens them, so the abandoned request got the greater epoch. Its batches held only duplicates, but
any batch superseded, even one that was then refused.

**Fix.** A session supersedes only with a batch that is accepted and has a new event. Until then the segment answers its duplicates from the
earlier sessions' entries, and the connection's `WriterHandle` keeps the order of its batches, so a long resend stays pipelined. The
[guard](abandoned-admin-request.md) also refuses a POST that waited through a pause. A retryable 409 was rejected: two live writers would supersede each other forever.

**Tests.** `DeduplicationTest.laterSessionSupersedesOnlyWithANewEvent` and `refusedBatchSupersedesNoSession`, `AbandonedHttpRequestTest`.

**Cost.** The first batch of a session in a segment that knows its id is scanned twice.
