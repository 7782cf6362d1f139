# Measured ages, and a cluster time without guesses

## The problem

Retention derived an event's age from its append time, and subtracted the logged steps of the cluster time. That is right only if every store learned each step in time,
and no constant bounds a pause. After a stop of all nodes, the time was guessed from the nodes' clocks, and three mechanisms corrected the guess: a provisional time, an undo and a redo.
Five known bugs remained, one of them a loss, and each earlier fix had caused the next.

## Age

The leader commits a `RecordTime` each second, with the interval since its previous one. Their sum is the *elapsed time*. Each record also sets an `AppendTimeBound`, the cluster time minus 1 s,
below which a store stamps nothing. Once the owners of all containers have confirmed a bound T, the next record notes its elapsed time E in the `AgeIndex`. Every event before T had reached its store by E:

1. The present owner of each container applied T before it confirmed.
2. That owner has recovered, so no earlier owner can commit.
3. A later owner gets T with the view that makes it the owner.
4. Only a new version of the time lowers the bound, and the same command removes the marks above it.

Intervals of different leaders do not overlap, so the elapsed time never advances faster than a monotonic clock. No wall clock appears in the argument.

A model reviewer has checked it, and added one limit: step 4 does not withdraw a cutoff that was already returned. Retention is safe, since it passes only bounds that the containers have logged.
`truncate --before AGE` takes two requests. If `confirm-clocks` sets the time back by more than AGE between them, an idle container can stamp a new event before the cutoff. The second request is refused if the cutoff is then over 5 s in the future, which leaves steps of about AGE to AGE + 5 s. The request therefore names the version of the time that gave its cutoff, and the client measures again if that has changed (`TruncationByAgeTest`).

| Option | Outcome |
| --- | --- |
| Containers log the bound, as they do for a truncation | Rejected without building it. A retention or a truncation by age can come later, so idle clusters would write to every journal each second, and a full journal would stop all ages. A new container needs the bound by another path anyway |
| Owners report their least stamp afterwards | An owner that crashes before its report takes the evidence with it, as in the original bug |
| A store opens a container only after a fresh sample | Adds a round trip and a dependency to each failover |
| Plain samples, thinned exponentially | 128 of them per factor e lose 1/128 of an age, over 5 hours of 30 days, and ten years need about 2,000 |
| Marks with an offset, at most 128 | Chosen. In a steady cluster, neighbours have nearly the same offset, so a merge loses almost nothing. With a step of up to 10 s every 10 minutes for a week, the loss is under 1% of an age (`TimeStateTest`) |
| A new leader takes the elapsed time from a node's estimate | Would count the time without a leader, but an estimate from before another leader's restart of the count would add age. Not built |

**Costs.** An age starts to count about 3 s after the append. Time without a leader does not count, and events that arrive while any container has no recovered owner get their age from its recovery.
The controller's log gets one entry of 70 bytes a second, so an idle cluster writes a snapshot every 2.8 hours. It does not count as a change for `RollbackGuard`, since its loss only delays expiry.

**Restores and upgrades.** Restored events have another cluster's times, and that cluster's steps are unknown, so their age starts at the restore. Earlier releases counted the differences between their append times,
which could expire them early. The delay is an [open bug](bugs/retention-stops-after-restore.md). A stored `ClockState` becomes two marks, with the sum of all its steps as the offset of every event. Keeping each step's position was the first plan, but would have kept the loss for the events of a store that had learned a step late.

## Delays

A report echoes the leader's last sample and how long the node held it, so the leader knows its round trip. A report without an echo, or with over 2 s, is no reading of a clock. For a new leader the limit starts at 100 ms.
Polling from the leader gives the same bound, but needs a new service and connections in the other direction. An estimate carries the sum of the steps that it includes, so a node that missed a step can still pass the time on.

## The time after a stop of all nodes

| Rule | Wrong if | Waits if |
| --- | --- | --- |
| A majority of the nodes (before) | Most nodes have the same error | Never |
| The object store and any node | One machine that runs both is wrong | The object store or all nodes are wrong |
| The object store and a majority (chosen) | It and most nodes have the same error | It, or most nodes, are wrong |
| All clocks | All have the same error | One is wrong, or one node is down |

The second rule was the plan. It serves two wrong nodes of three without a wait, but those readings equal those of one wrong machine that also hosts the object store, and future append times are permanent.
Without an answer from the object store, every reporting node must agree. The proof that the remainder is unavoidable is in [most-clocks-wrong-at-restart](bugs/most-clocks-wrong-at-restart.md).

Retention no longer stops while most clocks are wrong, since it does not use them.

## Checks

`ClockSimulation` passed 1,200 seeds. Of 100 seeds, 5 failed when the leader ignored the owners' confirmations, and 12 when it ignored the object store's clock. At first none failed when a backward step kept its marks,
because a busy container never stamps an earlier time. With idle periods and confirmed backward steps, 1 of 100 fails.

Three processes under libfaketime, with 100 s of retention, were upgraded from format 3, restarted with two clocks and then one clock 5 hours fast, and stepped by 200 s with a pause of two nodes.
The first restart waited until the correction, and the second needed nothing. Five events expired after 105 to 140 s, which includes the downtimes.

A model tester ran separate processes with offset clocks and about 80 events a second. No event expired early, and append times were right except after a common step of 200 s, which is the stated limit.

| Case | Outcome |
| --- | --- |
| Upgrade from formats 1 and 2 | Appends after 7 s |
| Full restart, the object store hanging or closing connections; without `Date` | 14 s; 8 s |
| `Date` 5 hours fast | Waits until `confirm-clocks` |
| Secured, on MinIO: one clock 5 hours fast or slow; all fast | Continues; waits, and continues 1 s after the correction |
| Secured, one voter 3 days slow, before its peers' certificates | The full restart waits for that voter, as for a stopped one |
| Syncs of the Raft log take 2.5 s on the leader; 0.7 s on all voters | Metadata requests continue; no leader, as in format 3 |
| The tiering thread gets no CPU | `tiering_delayed`, naming the upload; the whole node then stalled, and its container moved |
