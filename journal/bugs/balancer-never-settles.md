# The balancer keeps replacing segments under a steady load

**Open.** Found by model testers of a fleet and of placement.

**Symptom.** A stream of 400 segments reached epoch 8,968 in 350 s on 24 servers. On one machine, one node at a time at half speed caused 35 epochs a second.

**Cause.** Inferred: the balancer follows each change of a container's CPU use, and does not weigh a move against how long that difference lasts.

No fix has been built. The aim is at most 1% of the segments in a minute, apart from moves off a failing node.

**Test.** `BalancerStabilityTest.settlesWhileOneMachineAtATimeRunsAtHalfSpeed`, which is expected to fail. It counts 472 replacements of 400 segments in a minute. `settlesOnMachinesOfConstantSpeed` is its control.
