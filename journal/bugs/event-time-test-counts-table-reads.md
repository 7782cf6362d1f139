# `EventTimeIT` counted the table's reads as the reader's

**Found by** a model developer, in one test run on a loaded machine.

**Symptom.** `fetchesAtMostTwiceTheSlicesThatHoldAnHourWhenOnePercentIsADayLate` measured 8.9 MB against a limit of 2.5 MB.

**Cause.** The test was wrong. It takes the difference of the emulator's GET counter, which counts every client. Every 30 s the Iceberg table of the stream reads the
last 64 KiB of each new chunk. Before the test's read had started, the counter stood at 7,434,508 bytes with tables, and at 36,966 without. With the 1.25 MB of the
read itself, such an update explains the failure, although that overlap was not reproduced.

**Wrong guesses.** Compaction was already off. A fetch that the client repeats on another node can at most triple the bytes, since each node caches its slices.

**Fix.** The test's cluster has `table.enabled=false`. The input and both limits are unchanged, and the lower limit can no longer be met by other reads.
The read then fetched 1,109,964 bytes for slices of 1,106,878.
