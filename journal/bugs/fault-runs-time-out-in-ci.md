# Two fault runs timed out in CI on a contended host

**Found by** the project's CI. `BenchFailoverIT` and the full-journal case of `BenchTieringIT` exceeded the 180 s limit of a command. In a passing run
of the same code, the first took 167 s.

**Cause.** They ran beside four other benchmark tests, at a load of over 100 on 32 cores. The log shows event loops that were not scheduled.

**Fix.** `bin/test` runs the two, tagged `cpu-intensive`, in a stage of their own. Their limits, workloads and assertions are unchanged.

**Test.** Those two tests. **Cost.** One more sequential stage in CI.
