# An incremental read of a table returns expired events

**Found by** a model's review of the promises. **Open.**

**Symptom.** Spark's `readStream` returns events that have expired or were truncated since their `append` snapshot, for up to `catalog.deletion-delay`. With `streaming-skip-overwrite-snapshots`, a new reader omits the rows before an `overwrite` without an error.

**Cause.** An Iceberg snapshot is immutable, and an incremental reader takes each append's files whole.

**Considered, and not built.**

- Delete files do not help, since such a reader ignores them.
- Rewriting an append without the expired rows changes the file positions by which Spark's checkpoints count, and loses rows without an error.
- Ending the history at each expiry fails every reader that is behind by one version of a stream whose events expire that soon, and every reader of a stream that is truncated after its other consumers. It also contradicts the released manual.
- The option is Spark's request to skip those rows. Without the `overwrite`, every new reader would omit them.

**Test.** `IncrementalReadTest.appendsHaveNoExpiredRows` is expected to fail.
