# A store whose tiering gets no CPU kept its containers

**Found by** a model tester, with one of nine nodes confined to an eighth of a core. With journals of 1 GiB, appends to healthy nodes were throttled after 25 to 55 s. With the default 4 GiB, none were in 290 s.

**Cause.** The store still committed, so it had no symptom for probation. Its untiered entries filled the journals of its replicas, and the throttled stores looked idle and attracted segments.

**Fix.** The [health policy](../health-policy.md) takes the load from a store whose threads run late, and the containers from one whose tiering threads have not run for 10 s.

**Tests.** `TieringDelayTest.movesContainersFromAStoreWhoseWorkersGetNoCpu`, `SlowNodeTest` and `HealthTest`.

**Cost.** Each container loop wakes ten more times a second.
