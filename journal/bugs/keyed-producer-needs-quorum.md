# Without a controller quorum, an open Kafka producer of an ordered stream stalls

**Found by** a model tester of the clients. **Fixed.**

**Symptom.** With two of three voters down, a default Java producer got no acknowledgement for a key of a partition that it had not used. Nothing is lost.

**Cause.** Each producer and partition opens a native session at its first batch, and again after 30 to 60 s without one. That takes `GetCurrentLayout` and,
with idempotence, `AllocateSessionEpoch`, which both need the quorum.

**Considered at first.** A cached layout could replace the first call. No small replacement for the second keeps both fencing and deduplication:

- An epoch from the progress table's version is not ordered with the controller's epochs, which segments already hold for the same writer id. The new session could be refused, or fail to fence an old one.
- A new writer id loses the deduplication of a reserved batch that is stored in part.
- One epoch for all of a producer's sessions on a node does not fence another node that has served the partition meanwhile.

**Fix.** The first objection was wrong: an offset of 2^40 orders the table's versions after every epoch of the controller, and nothing is stored for it. A session takes the version
of its own first update, and a cached layout. See [producer leases](../producer-leases.md).

**Test.** `KeyedProduceTest.reopensAnIdleSessionWithoutAControllerQuorum`.
