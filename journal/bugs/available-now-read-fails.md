# Spark's `availableNow` trigger fails after one deletion delay

**Found by** a model tester of the lake. **A defect of Iceberg 1.12.0, which the manual names.**

**Symptom.** A periodic job fails with "the snapshot was expired or removed" once its first run is older than `catalog.deletion-delay`, however often it runs.

**Cause.** For this trigger, Iceberg computes the end of a run from the checkpoint's initial offset. Its [report](https://github.com/apache/iceberg/issues/18000) names no fixed release, and none was tested.

**Why it is not avoided.** The initial offset can be any snapshot, so the table would have to keep every snapshot, and Iceberg reads the manifest lists of all that follow it.

**Workaround.** The default trigger, which the tester's control uses, or `trigger(once=True)`.
