# The balancer keeps replacing segments under a steady load

**Fixed,** apart from moves off slow stores, which have no limit. Found by model testers of a fleet and of placement.

**Symptom.** A stream of 400 segments reached epoch 8,968 in 350 s on 24 servers. On one machine, one node at a time at half speed caused 35 epochs a second.

**Cause.** The policy treated a change of the machines like one of the load, although the first is usually over before a move has paid for itself. It had five ways to follow one:

1. A store's weight fell after 0.75 s at twice its peers' delay, and then rose again. Load followed both ways.
2. A container's efficiency followed its CPU use in the same way.
3. Once any two containers differed by 25%, all were evened out to 6%, by loads averaged over 0.4 s. A brief stall changes those by more.
4. A store with a lower weight was exchanged for an idle one.
5. The count of containers shrank after 1.5 s, and that delay grew only if the count grew again within 30 s.

Splits and merges were no source: the model below had one in 20 minutes.

**Fix.** `LoadChangeDetector` tells whether the load has changed within 30 s. While it has, the rules are the same as before, so ramps and rushes are too. Otherwise:

- An imbalance earns moves while it lasts, for 0.5% of the loaded segments a minute.
- No store is exchanged for its weight, and a shrink needs 10 minutes of spare capacity.
- A growth of the containers or their stores by over a fifth is filled at once. So one of three stores gets its load back at once, and one of 24 gradually, or from the next slow store.
- Segments leave a store with a weight of at most 0.35 at once, and it receives none.

In both states, a store loses weight only after 2 s. While its peers are late too, late commits lower its weight to the square of the limit's ratio to its delay, as late threads did, instead of always to 0.3.
The controller logs the cause of every epoch.

**Measurements.** `VaryingFleet` models 24 servers with about 420 segments, whose steal changes every 10 s on average and reaches 60% here. Its delays are an assumption, and not fitted to a recorded run.
Each cell has the replaced segments in a minute, as the mean of five minutes after one of warm-up.

| Seed; append delay; greatest median steal | Before | After: off slow stores; all others |
| --- | --- | --- |
| 1; 8 ms; 35% | 395 | 70; 1.6 |
| 2; 8 ms; 35% | 425 | 64; 1.6 |
| 3; 4.5 ms; 35% | 136 | 66; 1.6 |
| 4; 8 ms; 50% | 442 | 81; 2.0 |

**Wrong guesses.**

- That a change of the load can be summed for each container from its reports. A move then carries the noise of that moment, and the sums drift until they look like a change. Each segment now has its own average and reference.
- That the reference can stay where the last change set it. The end of a ramp left it just within the tolerance, and noise crossed that a minute later.
- That a recovering store may be a target. Moves off it have no limit, so noise moved its segments back and forth.

**Rejected by reasoning.**

- A token bucket for all moves. It is empty when a rush begins, or else allows a burst when none does.
- Comparing a store with its peers' worst recent delays. That would stop the moves off stores that are slow in turn, but load would stay on a slow store for minutes after a bad phase of the others.

**Costs.** Load leaves a slow store 0.75 to 1.25 s later. Under a steady load, a store that is only somewhat late keeps its share, and containers that a long stall has added stay for 10 minutes.
A load that keeps changing by a quarter is never steady, and gains only the later verdicts.

**Tests.** `BalancerStabilityTest`, which counted 472 replacements of 400 segments in a minute, and `SteadyLoadTest`.
