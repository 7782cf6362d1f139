# `stream flush` hung if its client was cut off from the owner of container 0

**Found by** a model tester of the core.

**Symptom.** Appends continued through another node, but the flush waited until the link healed.

**Cause.** No node forwarded the Iceberg service. `ClusterProbe`, which `cluster status` uses, also had only the direct route to the controller's leader.

**Fix.** Every node serves `FORWARDED_ICEBERG`, and both clients use the view tracker's routes. As on the other forwarded services, the destination checks the client's token.

**Tests.** `CutOffClientTest.clientFlushesATableThroughAnotherNode` and `ClusterProbeTest.reachesTheLeaderThroughAnotherNode`. `AccessMatrixTest` covers the new service.

**Cost.** A new service kind in the protocol. A node of an earlier release refuses it, and the client then retries.
