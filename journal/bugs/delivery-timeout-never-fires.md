# The delivery timeout was late by 2 s for each writer

**Found by** a model tester of health detection. It was a regression of [quota-fails-writer](quota-fails-writer.md).

**Symptom.** Two of three nodes were killed. Of 60 writers of one client with `deliveryTimeout` of 10 s, 31 were still pending after 50 s.

**Cause.** A queue that waited for its turn took any message on its channel for progress. Each reconnection received a `Stamp`, which needs no commit, and marked only
the queues of its one probe request as stalled.

**Fix.** A channel's progress is a result, or the transfer of a request. After a request is lost, transfers do not count until the next result: on a slow link, the probe of each
new connection would otherwise do what the `Stamp` did. In the tester's case, all 60 writers then failed after 10 s.

**Test.** `SlowDeliveryTest.timesOutAllWritersOfAContainerThatAnswersButCommitsNothing`, on a fast and a slow link. Both fail without the fix.

**Cost.** If the repeat of a lost request takes longer than the delivery timeout, the writers that wait behind it fail too, and not only its own.
