# Appends with only `--append` failed after a split and a merge

**Found by** a model tester of the listeners.

**Symptom.** `tierstream append` exited with "lacks the read right on any stream", and HTTP answered 403, with 4 of 6 events stored.

**Cause, fix, test and cost.** Those of [append-only-token-fails-after-merge](append-only-token-fails-after-merge.md).
