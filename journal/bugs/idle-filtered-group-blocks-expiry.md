# An idle filtered group delays an expiry without limit

**Open.** Found while [designing the scan](../expiry.md).

**Symptom.** While the unprocessed events of a filtered group cannot be read, or are too many, they do not expire and `stream truncate` does not return. Status reports `retention_delayed`. Deleting or resetting the group ends the wait.

**Cause.** Only a read of those events tells whether the group may pass them.

A timeout would bring back [the false `DATA_EXPIRED`](filtered-position-expires.md) in every long outage. No other fix has been built.

**Test.** `DelayedExpiryTest.idleGroupDoesNotDelayATruncationWithoutLimit`, which is expected to fail.
