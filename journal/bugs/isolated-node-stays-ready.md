# A partitioned node without containers stayed ready

**Found by** a model tester of the operator's tools.

**Symptom.** A journal-only node was cut off from all others. Status reported `node_down` and appends through it hung, but its `/readyz` answered 200.

**Cause.** `NodeMonitor` took the node's state from its last view, which a partitioned node never replaces. Only the requests to its own
containers proved contact with other nodes, and it had none.

**Fix.** A node without containers probes one container of each owner, and is ready if a journal majority confirms any of them within 2 s.

**Test.** `ReadinessTest.nodeWithoutContainersIsReadyOnlyWhileItReachesAStore`.

**Cost.** While `/readyz` is polled, such a node sends each store at most one request a second.
