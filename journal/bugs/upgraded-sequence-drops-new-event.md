# After an upgrade, a provably new event under an old sequence was acknowledged and not stored

**Found by** a model reviewer, who checked the claim that no system can avoid this. It is what remained of [an earlier bug](reused-sequence-drops-other-key.md).

**Symptom.** A writer id had passed a sequence with formats 1 to 3. Until its entries expired, 7 days after their last append, a different event under that
sequence counted as a duplicate. The only exception was the one event of which format 3 had kept a digest.

**Cause.** An entry without fingerprints answered from its key range and last sequence alone.

**Fix.** The segment refuses such an event as unverified. The writer [reads the stream](../fingerprints.md#sequences-from-before-format-4), and acknowledges the event only if it finds
its key and value. It fails with `SEQUENCE_REUSED` if they are absent, with `PERMISSION_DENIED` without the read right, and with `TIMEOUT` if the read is too long.

**Cost.** A correct resend across the upgrade needs the read right and the bucket, and is refused if its event has expired or been truncated.

**Test.** `UpgradedSequenceTest`, on the samples of all three formats.
