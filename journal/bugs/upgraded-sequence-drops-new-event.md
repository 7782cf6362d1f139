# After an upgrade, a provably new event under an old sequence is acknowledged and not stored

**Found by** a model reviewer, who checked the claim that no system can avoid this. It is what remains of [an earlier bug](reused-sequence-drops-other-key.md).

**Symptom.** A writer id has passed a sequence with formats 1 to 3. Until its entries expire, 7 days after their last append, a different event under that
sequence counts as a duplicate. The only exception is the one event of which format 3 has kept a digest.

**Cause.** An entry without fingerprints answers from its key range and last sequence alone. For [some events](../fingerprints.md#sequences-from-before-format-4),
nothing better is possible. But if the stream retains all events of the key, and none has the value, the event cannot be a resend.

**Possible fix.** Not built. A writer with the read right looks such an event up in the stream, and fails with `SEQUENCE_REUSED` if it is absent and nothing has expired.
That reads the key's whole history, since a resend may have another event time. `FormatSampleTest` uses such events to probe the recovered entries, and would expect refusals.

A correct resend would then also need the bucket, and the repeat of a whole file would read the stream once for each lookup.
Refusing every such event needs no read, but fails the correct resend of each application that has an event in flight at the upgrade.

**Avoidance.** Give new input a new writer id, or continue after the id's last sequence, as the earlier releases required.

**Test.** `UpgradedSequenceTest.storesOrRefusesAValueThatTheStreamHasNeverHad`, an expected failure.
