# Seconds of clocks that were ten years fast shifted all later append times

**Found by** a model tester of the fix of [long-downtime-stamps-past](long-downtime-stamps-past.md), which caused it.

**Symptom.** Two of three clocks were ten years fast for a few seconds after a restart of all nodes. After their correction, even new streams were stamped ten years ahead, and `to=now` returned 0 of 100 events.

**Cause.** That fix took a downtime of any length. A container's least append time never decreases, and applies to all its streams.

**Fix.** After an apparent downtime of over two years, appends wait until the clocks are corrected or `cluster confirm-clocks` runs. Status says so.
This only bounds the error: smaller ones cannot be told from downtime, and are [most-clocks-wrong-at-restart](most-clocks-wrong-at-restart.md).

**Test.** `ClockFaultTest.appendWaitsUntilClocksThatAreYearsAheadAreCorrected` and `operatorConfirmsADowntimeOfYears`.

**Cost.** A cluster that was stopped for over two years needs that command.
