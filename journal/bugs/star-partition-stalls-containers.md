# With five replicas, containers stall if their nodes reach only the controller's leader

**Open.** **Found by** a model tester of the core, on separate processes.

**Symptom.** Four of five nodes reached only the controller's leader. Their containers stalled until the partition healed, although the leader had a journal majority. No event was lost.

**Cause.** Each of those owners reaches two journals, and needs three. The leader gets its heartbeats, so only probation could move its containers.
`ProbationTracker` puts at most half of the stores on probation, and uses the voters' reports of reachability only if at most half of the nodes are unreachable.

**Fix.** None was attempted. Both limits keep overload from moving all containers to one store, so they cannot simply be raised. A fix needs each store to report
which journals it reaches, and `ContainerPlanner` to assign only to stores that reach a majority, if there are any.

**Tests.** `StarPartitionTest.appendsWithFiveReplicasCompleteDuringThePartition` is expected to fail. Its neighbours show that the appends complete after the partition, and with three replicas during it.
