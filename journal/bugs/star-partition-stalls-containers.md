# With five replicas, containers stall if their nodes reach only the controller's leader

**Open.** **Found by** a model tester of the core, on separate processes.

**Symptom.** Four of five nodes reached only the controller's leader. Their containers stalled until the partition healed, although the leader had a journal majority. No event was lost.

**Cause.** Each of those owners reaches two journals, and needs three. The leader gets its heartbeats, so only probation could move its containers.
`ProbationTracker` puts at most half of the stores on probation, and uses the voters' reports of reachability only if at most half of the nodes are unreachable.

**Reverted attempt** (commit `6bb112df`). A store with a blocked container probed the journals, and its containers moved if it reached no majority for 2 s.
On five processes, a partition of 40 s then stalled keys for 3.9 to 4.7 s instead of 42 s. A model tester of that fix found that the only working store received all containers:

- With deduplication state at its limit and a heap of 384 MiB, it ended with `OutOfMemoryError` in 2 of 2 runs. That also stopped the controller and the keys that had worked.
- With the default heap, it was overloaded and put on probation. All containers moved to an isolated store and back, and the stall outlasted the partition by 10 s.

That is worse than the wait. A fix must know how much state and load a store can take over.

**Tests.** `StarPartitionTest.appendsWithFiveReplicasCompleteDuringThePartition` is expected to fail. Its neighbours show that the appends complete after the partition, and with three replicas during it.
