# A Kafka producer with a short request timeout never resumed on an ordered or hashed stream

**Found by** pausing nodes under Java producers with `request.timeout.ms=1000` and `delivery.timeout.ms=2500`.

**Symptom.** 35 s after the last pause, three of six producers of keyed streams still had a third of their records acknowledged, or none. Those of a partitioned stream had all recovered.

**Cause.** A new epoch waited 2.1 s for the leases of earlier sessions. The producer closed its connection sooner, which ended the session without a release. The next session then waited for that one's lease.

**Fix.** The wait also ends once all those sessions have reported their end. A session reports as soon as it has failed and the leases that it inherited have ended, since it may have removed those from the table.
In 100 s with about 50 pauses, the ordered stream acknowledged 77% of its records instead of 18%, and the partitioned one 94% and 90%. Those are single runs on a busy machine.

**Test.** `ProducerLeaseTest.startsANewEpochOfAProducerWhoseRequestTimeoutIsShorterThanALease` and `refusesADelayedBatchAfterAnAbandonedSessionAndANewEpoch`.

**Cost.** A waiting session reads the reports every 100 ms.
