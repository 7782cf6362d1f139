# The test of a sharded benchmark failed about once in 500 runs

**Found by** a run of `.ci/run`. `BenchThroughputIT.shardsOfAFleetRunCombineAndAMissingEventIsAViolation` verified 8,008 events, and expects 7,000 to 8,000.

**Cause.** The generator is a Poisson process, and without `--seed`, shards take their seed from the start time. The count has a mean of 7,750 and a standard deviation of 88, so the upper bound was 2.8 deviations away.

**Fix.** The bounds keep their width, and are centred on the mean. The product is unchanged. A fixed `--seed` came first, but a model tester noted that no test would then cover the shards' common default seed.
