# Valid scale requests ended every node with `OutOfMemoryError`

**Found by** a model tester of the core.

**Symptom.** While the object store was down, about 60 requests that each replaced 600 boundaries exhausted the default heap.

**Cause, fix, tests and cost** are those of [reshards-fill-journal](reshards-fill-journal.md). The default journal admits more of that state than the heap holds.
