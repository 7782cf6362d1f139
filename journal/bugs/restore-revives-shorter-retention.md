# A restore undid a confirmed change of the retention

**Found by** a model tester of restore.

**Symptom.** `stream update --retention 0` succeeded, and the cluster was lost before the next manifest. The restored stream had its old
retention of 45 s, which then expired 1,000 flushed events.

**Cause.** The update returned once the controller had committed it. A restore takes the settings from the manifests.

**Fix.** For an update with a retention time or size, the controller answers after the containers have the settings, and the client then
waits for their manifests, as for a truncation. This applies to a shorter retention too: the repeat of an update that has timed out changes
nothing, and must still wait.

**Tests.** `RestoredStateTest`: `keepsAConfirmedChangeOfTheRetention`, `changeOfTheRetentionTakesEffectButTimesOutDuringAnObjectStoreOutage`.

**Cost.** Such an update takes a manifest upload. While the bucket or one of the stream's containers is down, it takes effect but ends with `TIMEOUT`.
