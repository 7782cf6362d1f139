# An open writer waited for the object store after a split and a merge

**Found by** a model tester of appends.

**Symptom.** During an outage of the bucket, a writer with an old layout timed out, although the journal was nearly empty.

**Cause.** It asked only the container for the successors of a segment that had moved to the index in the bucket, and that lookup suppressed all others.

**Fix, test and cost.** Those of [append-only-token-fails-after-merge](append-only-token-fails-after-merge.md). Each source has its own lookup, so
neither delays the other.
