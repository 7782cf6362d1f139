# Forwarded records were acknowledged with offset -1

**Found by** a model tester of open leads.

**Symptom.** After a connection to the owner broke with 15 batches of producers without idempotence in flight, about half had offset -1.

**Cause.** A partition keeps five runs of offsets for each writer, and a listener's own session had any number of batches in flight.

**Fix.** `UnsequencedWindow` allows five batches from the oldest unanswered one on, and concatenates those that wait, up to 1 MiB. Keeping more runs was rejected: they are in every checkpoint and
handoff, and any count is only another threshold.

**Test.** `UnsequencedProduceTest.returnsEveryOffsetAfterLostAnswersAmongTheBatchesOfAnotherWriter`.

**Cost.** Beyond five batches in flight for one partition and event loop, a batch without idempotence waits up to one round trip, and a concatenated one is journaled without its Kafka compression. Not measured.
