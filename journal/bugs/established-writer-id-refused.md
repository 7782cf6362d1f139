# A principal's established writer id was refused

**Found by** a model tester of the recovery fixes.

**Symptom.** A principal wrote to one segment, and `:shared` then used the same id in another. The principal's next writer got 403, and the advised repeat under `:shared` stored 30 events for 20 sequences.

**Cause.** [The check of all containers](refused-writer-id-stores-duplicates.md) refused the writer for any segment with only the unqualified id, although the principal's id had state in the stream.

**Fix.** A container answers whether it has events of the principal's id. The client refuses the writer only if none has. Each segment still checks its batches.

The tester also read that the client remembered the `UNSUPPORTED_VERSION` of a level-4 node as an acceptance, even after that node's upgrade. It now repeats such a check.

A model tester of this fix found `established-writer-id-refused-in-upgrade`: if the principal's events were on a level-4 node, which cannot answer, another container's refusal decided.
The check now refuses only once all of the stream's containers can answer, and until then each segment checks its batches, as in that release.

**Limit.** An id that the last release let store a part of a refused import counts as established, and is refused only batch by batch.

**Cost.** The result of `CheckWriterId` is the new message `WriterIdStatus`.

**Test.** `EnablingSecurityTest.establishedWriterIdContinuesAfterTheSharedPrincipalUsesItInAnotherSegment` and `WriterIdCheckerTest`.
