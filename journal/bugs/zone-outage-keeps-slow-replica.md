# During a zone outage, owners kept writing to a slow replica

**Found by** a model tester, with one of three zones down and a node of another confined to a twentieth of a core.

**Symptom.** The node lost its containers, but the cluster's p99 stayed at 258 and 479 ms, although its zone had two healthy nodes.

**Cause.** With a vacant slot, every commit needs both replicas. A log dropped only a replica that lacked committed bytes, which such a replica never does.

**Fix.** The controller names slow nodes in its load polls, and a log chooses them last. See the [health policy](../health-policy.md).

**Test.** `SlowNodeTest.logsReplaceSlowReplicas`. **Cost.** The other nodes of the zone hold more replicas meanwhile.
