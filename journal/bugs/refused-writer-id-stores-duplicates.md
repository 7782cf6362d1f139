# A writer id that security refused had already stored events

**Found by** a model tester of access.

**Symptom.** An id had stored 10 events in a hashed stream before security was enabled. Its import under an ordinary principal failed with 403, but stored 52 events, and the advised repeat under `:shared` stored them again.

**Cause.** Each segment looked for the earlier id only in its own writer entries. One that the id had not reached took that as proof of a new id.

**Fix.** A client with credentials sends `CheckWriterId` to the container of every segment before it opens a writer with caller sequences. The segments still check each batch.
`GroupService.resetGroup` lacked the same check for a group that it creates, and now has it.

**Rejected.** A check by the first segment would need a request between containers on the append path. The controller does not know writer ids.

**Limits.** A client or node of feature level 4 checks only each batch. So does a writer that opens while a split has sealed the id's only segment and not yet activated its successors.

**Cost.** A new message. In a secured cluster, the first opening of such a writer takes one more round trip, and waits for all containers of its stream. Each event loop remembers 1,024 accepted ids for each token.

**Test.** `EnablingSecurityTest.refusedWriterIdStoresNoEventInTheSegmentsThatItHadNotReached` and `resetCreatesNoGroupUnderAnEarlierName`.
