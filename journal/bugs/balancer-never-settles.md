# The balancer keeps replacing segments under a steady load

**Fixed,** apart from moves off slow stores, which have no limit. Found by model testers of a fleet and of placement.

**Symptom.** A stream of 400 segments reached epoch 8,968 in 350 s on 24 servers. On one machine, one node at a time at half speed caused 35 epochs a second.

**Cause.** The policy treated a change of the machines like one of the load, although the first is usually over before a move has paid for itself. It had five ways to follow one:

1. A store's weight fell after 0.75 s at twice its peers' delay, and then rose again. Load followed both ways.
2. A container's efficiency followed its CPU use in the same way.
3. Once any two containers differed by 25%, all were evened out to 6%, by loads averaged over 0.4 s. A brief stall changes those by more.
4. A store with a lower weight was exchanged for an idle one.
5. The count of containers shrank after 1.5 s, and that delay grew only if the count grew again within 30 s.

Splits and merges were no source: the model below had one in 20 minutes. With only 50 events a second at the target, noise split 15 of 560 segments in 20 s, and then 6 in 70 s.

**Fix.** `LoadChangeDetector` tells whether the load has changed within 30 s. While it has, the rules are the same as before, so ramps and rushes are too. Otherwise:

- An imbalance earns moves while it lasts, for 0.5% of the loaded segments a minute.
- Only a slow store is exchanged for an idle one, and a shrink needs 10 minutes of spare capacity.
- A growth of the containers or their stores by over a fifth is filled at once. A store that ceases to be slow counts as added, so one of three stores gets its load back at once, and one of 24 gradually, or from the next slow store.
- Segments leave a store with a weight of at most 0.35 at once, and it receives none.

In both states, late commits count only after 1.25 s, like the other delays. While its peers are late too, late commits lower its weight to the square of the limit's ratio to its delay, as late threads did, instead of always to 0.3.
That floor is now a moving average. The controller logs the cause of every epoch.

**Measurements.** `VaryingFleet` models 24 servers with about 420 segments, whose steal changes every 10 s on average and reaches 60% here. Its delays are an assumption, and not fitted to a recorded run.
Each cell has the replaced segments in a minute, as the mean of five minutes after one of warm-up.

| Seed; append delay; greatest median steal | Before | After: off slow stores; all others |
| --- | --- | --- |
| 1; 8 ms; 35% | 395 | 49; 1.8 |
| 2; 8 ms; 35% | 425 | 52; 1.4 |
| 3; 4.5 ms; 35% | 136 | 111; 0.8 |
| 4; 8 ms; 50% | 442 | 49; 1.8 |

The third row gains least. Its peers commit in time, so any store that stays at twice their delay is slow, and loses all its load.

On processes, six nodes had 560 segments at 12,000 events/s, and one at a time was stopped for 40 of every 80 ms, changing every 5 s. That still caused 19 epochs a second instead of 35, in one run of a version that
waited 2 s for a verdict. All but four were moves off the stopped node, which the limit of 5 s requires. `bench rush` at half its rate and target, on 11 cores and tmpfs, had 436 splits, the first after 0.5 s,
a worst window's p99 of 13.2 ms, and 213, 648 and 268 segments before, at most and after.
A node at half speed lost its last of 191 segments after 3.6 and 4.0 s. In one ramp each to 2,000,000 events/s in 12 s on three nodes, the count of containers was final after 7 s before the fix, at four, and after 8 s with it, at five.

**Wrong guesses.**

- That a verdict can wait 2 s. A node at half speed then lost its last of 200 segments after 4.3 and 4.6 s, too near the limit.
- That only an activation is a growth. One of three stores that had kept 0.3 of its share would have needed most of an hour to get the rest back.
- That a change of the load can be summed for each container from its reports. A move then carries the noise of that moment, and the sums drift until they look like a change. Each segment now has its own average and reference.
- That the reference can stay where the last change set it. The end of a ramp left it just within the tolerance, and noise crossed that a minute later.
- That a recovering store may be a target. Moves off it have no limit, so noise moved its segments back and forth.

**Rejected by reasoning.**

- A token bucket for all moves. It is empty when a rush begins, or else allows a burst when none does.
- Comparing a store with its peers' worst recent delays. That would stop the moves off stores that are slow in turn, but load would stay on a slow store for minutes after a bad phase of the others.

**Costs.** Late commits count 0.5 s later. Under a steady load, the first segments leave a slow store about 0.6 s later, a store that is only somewhat late keeps its share, and containers that a long stall has added stay for 10 minutes.
A load that keeps changing by a quarter is never steady, and gains only the later verdicts.

**Tests.** `BalancerStabilityTest`, which counted 472 replacements of 400 segments in a minute, and `SteadyLoadTest`.
