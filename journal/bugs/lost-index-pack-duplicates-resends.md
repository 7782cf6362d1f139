# A resend is stored twice after an index pack is declared lost

**Open.** Found by a model reviewer of the manual's limits.

**Symptom.** A restore continues without an index pack once `KEY.lost` exists. A writer whose fingerprints that pack listed then resends, and its events are stored and acknowledged again.

**Cause.** `WriterEntryRebuilder` derives writer entries from the remaining fingerprints. A writer without an entry looks like a new one.

The lost pack is the only record of which writers are affected, so a refusal must cover every writer with its own sequences, new ones too, until the deduplication window has passed. That needs a stored mark for the stream, and a way for an operator to clear it. It was not built. A placeholder for a fingerprint object is skipped in the same way.

The fingerprint objects themselves can outlive the pack, and entries from all of them would turn such a resend into an error. But only the pack has the offsets of an object's pages and their streams,
so that needs a search for frames in every object of the last 7 days, and would refuse a writer whose id another stream uses. It was not built either.

**Test.** `BucketAuditTest.storesNoResendTwiceAfterAnIndexPackIsDeclaredLost`, which is expected to fail.
