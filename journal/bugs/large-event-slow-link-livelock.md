# An event that took over 16 s to send was never stored

**Found by** a model tester of history.

**Symptom.** One event of 4 MB at 1 Mbit/s was resent until the delivery timeout.

**Cause, fix and cost.** See [slow-uplink-livelock](slow-uplink-livelock.md). The transfer also restarts the [delivery timeout](quota-fails-writer.md).

**Tests.** `SlowDeliveryTest.sendsEachEventOnceOverASlowLink`, and `readsAMessageThatTakesMinutesOverASlowLink` for a tail reader.
