# A lookup returned an event before the start time of a pending truncation

**Found** while fixing [latest-returns-event-before-start](latest-returns-event-before-start.md), and shown in the simulator only.

**Symptom.** While a truncation waited for the scan of a filtered group, the stream's start time had moved, but a lookup with a cached layout returned an earlier event.

**Cause.** Containers learned of a truncation only with its expiry, after the scan. Until then no page told the client to ask for the start time.

**Fix.** From level 5, the command that moves the start time also sends it to the containers, with the stream's settings (`StreamInfo.truncationMicros`). A page has it as its bound on the start time.
Lookups follow new readers by the time of that delivery, as in any truncation that has not been confirmed yet.

| Rejected | Why |
| --- | --- |
| Ask the controller at each lookup | Costs a commit for each lookup, and every lookup during a lost quorum |
| Move the start time only after all containers have confirmed it | One unavailable container would keep a truncation from new readers too |

**Test.** `DelayedExpiryTest.lookupOmitsAnEventBeforeTheStartTimeWhileTheScanRuns`.

**Cost.** A stored field, and one more record in each container for a truncation that takes over 3 s.
