# The time of `bin/test`

## Problem

One `mvn verify` took 11 to 12 minutes on 32 cores, of which 6 were the multi-process tests, one class after another.

## Choice

`mvn -T` alone gains little, because a module's tests must end before its dependents compile, and the multi-process tests are in
the last module. So a build without lint comes first (14 s), and four Maven runs then use its classes concurrently: the lint in a
directory of its own, the unit tests, the simulator, and the multi-process tests with one JVM for every four cores. Below 8 cores
they run in sequence.

The first such run took 253 s on a machine with a load average of up to 118: 159 s for the multi-process tests, and 238 s for the
unit tests, which then still included the simulator.

Concurrent clusters cannot choose ports by probing, since a killed node's port looks free. A UDP socket with the same number
reserves each one until its JVM exits, and needs no clean-up.

Running the multi-process tests beside the other stages was a mistake. At a load average of 200, a node's return took 35 s instead of 13,
and `BenchFailoverIT` passed its 180 s limit. They now run last, with one JVM for every six cores. The tests and their limits are unchanged.

## Intermittent failures on a loaded machine

- **No free ports.** Ranges at random positions fragment the 6,000 ports: about 150 single ports leave no gap of 40. Each JVM now allocates
  upwards from one random start, and scans the whole range before it fails.
- **`phase=recovery did not end`.** `bench slow-object-store` waited for a backlog of at most twice two early samples. On a loaded machine the
  writers were 2 s behind when those were taken, so the limit was probably below the steady 12 to 21 MB. The cluster had recovered in 22 s.
  Ending when the outage's backlog had halved (`be5185a`) would have passed a backlog that stays there. The limit is now at least 2 s of the load.
- **`SizeLimitsTest` took 84 to over 120 s.** It opened 24,576 writers in sequence, each with one Raft commit. It now opens 64 at a time.

## Short and long tests

`.ci/run` had grown to 28 minutes. Its two longest chains were one class that read the table with two engines in sequence, 641 s on a loaded machine, and the tests of the simulation module, which
Maven started only after those of its dependencies, in four JVMs. A node's start took 28 CPU seconds there, and 54 with its warm-up.

So the engines have a class each, the simulation module has its own stage, and functional tests start their nodes without the warm-up. The long fault runs and the seed sweep moved to `bin/test --long`. No test
was dropped, and no limit changed. Running the deterministic tests beside the multi-process ones at a lower priority was rejected: they share physical cores, and the first attempt at that overlap failed.

The sweep first ran beside the long fault runs. On a machine that lost 25 to 47% of its CPU to other tenants, two runs then had two timeouts each, in four different classes, so the stages now run in sequence.
`bin/test` took 16 minutes there, and misses its 10. `BenchTieringIT.losesNothingAndServesReadsThroughAFailoverWithAFullJournal` exceeded its 180 s there too. Its command takes 112 and 113 s on a quiet machine, against 77 s
for the whole test on `e13f6bd6`. Half of that is the drain of the writers' backlog; [backpressure.md](backpressure.md#a-catch-up-that-a-slow-stream-interrupted) has the cause. With its fix, one run of the test took 75 s at a load average of about 50.

## Shorter chains

These changes were chosen from class times on 12 saturated cores, which rank the classes but do not predict a quiet machine. None was timed alone.

- **The server's tests have a stage.** Maven started them only after the controller's, which took 481 s, 343 of them in `TokenVerificationTest`. They then took 320 s, 265 of them in
  `FormatSampleTest`. All 342 passed at a load average above 100, so they run beside the other unit tests and not beside the multi-process ones.
- **The sweep uses every core,** with the same 256 MiB of heap for each thread. It ran alone on eight, and its 2,000 seeds take about 3,000 CPU seconds.
- **Spark has six threads instead of two.** The test's load is unchanged, and still grows while Spark reads. The class then took 240 s in one run, without a run of the old setting beside it.
- **The long fault runs have six JVMs again.** Two had been given up for the sweep, which no longer runs beside them.
- **The class order is fixed,** so that `SparkTableIT` and `FormatSampleTest` start early. Surefire's order by past run time needs a statistics file, which a fresh clone lacks.
- **`bin/test --all` builds once.** `bin/check-upgrade` builds only the patched copy, which it needs.

`bench chaos` was not merged into the checker. It alone has a rolling restart, a pause of a second node during a failover, a kill during a full restart, a paused object store, and a kill of
all nodes with full journals. It also ships in the release, and `ChaosIT` runs it in CI; neither holds for the checker.
