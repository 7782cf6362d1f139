# A retried `commitAndClose` returned normally and committed nothing

**Found by** a model tester of the fix for [repeated commits](repeated-commit-succeeds-after-expiry.md).

**Symptom.** After a pause beyond the session timeout, the first call threw `MEMBER_EXPIRED` and the second returned. All 100 events were delivered again.

**Cause.** `BlockingGroupReader` ignored a second call. The tests of the earlier fix called `GroupMember` directly.

**Fix.** Each call has the outcome of the first. A concurrent call waits for it.

**Test.** `FinalCommitTest`. It had asserted that a call after a failed one returns normally, and now expects the error from both.

**Cost.** A loop that retries until `commitAndClose` succeeds never ends, since the reader is closed.
