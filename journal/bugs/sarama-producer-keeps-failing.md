# Sarama's idempotent producer keeps failing after a refused record

**Open.** Found by a model tester of outside specifications.

**Symptom.** After ten refused records, 9 of 9 Sarama 1.45.2 producers failed about three quarters of their records until the run ended. On Kafka 4.4.0 they failed 24 to 30 and recovered. No acknowledged record was lost. The tester's build of Sarama from after 1.62.0 recovered in 3 of 3 runs; no release has been verified.

**Cause.** Inferred: Sarama starts an epoch for each failed record, which leaves a gap before the records that are already queued. `SequenceGaps` answers a gap with `REQUEST_TIMED_OUT` twice, and the records that are queued during those retries fail in turn. Kafka refuses at once.

| Option, not built | Why not |
| --- | --- |
| Refuse every gap at once | Any node accepts any partition, so a batch can overtake one that waits in another node. The refusal would end a healthy producer's epoch, and stop some clients. |
| Refuse at once for Sarama | Applications set its client id. |
| Refuse at once after a batch that this node has refused | Later gaps come from the client's own new epochs, and one run began without a refused record. |

**Test.** `IdempotentProduceTest.refusesANewEpochThatStartsAtAGapAtOnce`, which is expected to fail. It shows the difference from Kafka, and does not run the client.
