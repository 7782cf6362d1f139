# A lookup returns an event before the start time of a pending truncation

**Open.** The truncation has not been confirmed, and the event has not expired yet.

**Found** while fixing [latest-returns-event-before-start](latest-returns-event-before-start.md), and shown in the simulator only.

**Symptom.** While a truncation waits for the scan of a filtered group, the stream's start time has moved, but a lookup with a cached layout returns an earlier event.

**Cause.** Containers learn of a truncation only with its expiry, after the scan. Until then no page tells the client to ask for the start time.

Neither option was built.

| Option | Why not |
| --- | --- |
| Ask the controller at each lookup | Costs a commit for each lookup, and every lookup during a lost quorum |
| Send the start time to all containers before it applies | Exact, but it needs another step in each truncation, and a new stored field |

**Test.** `DelayedExpiryTest.lookupOmitsAnEventBeforeTheStartTimeWhileTheScanRuns` is expected to fail.
