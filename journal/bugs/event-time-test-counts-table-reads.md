# `EventTimeIT` counted the table's reads as the reader's

**Found by** a model developer, in two test runs on a loaded machine.

**Symptom.** `fetchesAtMostTwiceTheSlicesThatHoldAnHourWhenOnePercentIsADayLate` measured 8.9 MB against a limit of 2.5 MB, and later 8,740,908 bytes for slices of 1,055,797.

**Cause.** The test was wrong. It takes the difference of the emulator's GET counter, which counts every client. Every 30 s the Iceberg table of the stream reads the
last 64 KiB of each new chunk. Before the test's read had started, the counter stood at 7,434,508 bytes with tables, and at 36,966 without. Both failures exceed their slices by
7.7 MB, which is one such update. The overlap itself was not reproduced.

**Wrong guesses.** Compaction was already off. A fetch that the client repeats on another node can at most triple the bytes, since each node caches its slices.

**Fix.** The test's cluster has `table.enabled=false`. The input and both limits are unchanged, and the lower limit can no longer be met by other reads.
The read then fetched 1,109,964 bytes for slices of 1,106,878.
