# The loss of one fence record stops tiering

**Open.** Found by a model reviewer of the known limits.

**Symptom.** If a fence record or a manifest disappears from the bucket, tiering stops until an operator [replaces it](../../docs/history.md#replace-a-lost-fence-record-or-manifest), and the journals fill meanwhile.

**Cause.** A missing record is how a container [recognizes an old copy of its bucket](../fence-chain.md).

No fix has been built. It would need other evidence that the bucket is the current one.

**Test.** `ManualRecoveryTest.tieringContinuesAfterTheLossOfOneFenceRecord`, which is expected to fail.
