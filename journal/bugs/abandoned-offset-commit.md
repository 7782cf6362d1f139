# A timed-out Kafka commit overwrote later ones when its node resumed

**Found by** a model tester of the clients.

**Symptom.** A group without members committed 900, which timed out on a paused coordinator, and then 900 and 100 elsewhere. It ended at 900.

**Cause.** The resumed node loaded the group after the later commits, so the table's version did not fence it.

**Fix, test and cost.** Those of [abandoned-kafka-delete](abandoned-kafka-delete.md). The guard runs after the group is loaded.
