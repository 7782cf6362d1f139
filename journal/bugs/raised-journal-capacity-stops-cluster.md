# Raising the capacity of a filling journal stopped the cluster

**Found by** a model tester of the operator's tools.

**Symptom.** During an object store outage, a rolling restart raised `journal.capacity` from 250 MiB to 1 GiB. No append succeeded afterwards, with about
150 MiB in use.

The cause, fix, tests and cost are those of [raised-capacity-deadlock](raised-capacity-deadlock.md).
