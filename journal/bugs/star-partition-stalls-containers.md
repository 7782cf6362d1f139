# With five replicas, containers stalled if their nodes reached only the controller's leader

**Found by** a model tester of the core, on separate processes.

**Symptom.** Four of five nodes reached only the controller's leader. Their containers stalled until the partition healed, although the leader had a journal majority. No event was lost.

**Cause.** Each of those owners reaches two journals, and needs three. The controller did not know that, and only probation could move the containers.
Probation covers at most half of the stores, so that overload cannot move all containers to one.

**Fix.** If a container is blocked, and the nodes that answer its store's heartbeats are no journal majority, `JournalProber` probes the journal nodes. After 2 s without
a majority, the store's heartbeats carry the problem `journals_unreachable`, until it reaches one. `ContainerPlanner` gives such a store no container while another is up.
`IsolatedStores` moves only its blocked containers, and only while another store works. Neither heartbeats nor probes wait for a disk, appends or the object store.

On five processes behind proxies, a partition of 40 s stalled keys for 42 s before the fix, and for 3.9 to 4.7 s in three runs with it. The containers spread again 4 s after its end.

**Tests.** `StarPartitionTest`, `IsolatedStoreTest`.

**Cost.** One store can own all containers during such a partition. An isolated store opens up to two connections a second to each journal node. The protocol has one more problem code.

**Limits.** A store without containers does not probe, so it learns of the partition when it receives one, which stalls for 2 s more. If no store reaches a majority
of a container's replicas, the container waits.
