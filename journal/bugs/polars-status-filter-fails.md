# Polars fails on a filter of `decode_status` after a column was added

**Found by** a model tester of the lake. **A defect of Polars 1.44.2, which the manual names.**

**Symptom.** A filter on a field of `decode_status` fails with "invalid series dtype" or `StructFieldNotFoundError`. No result was wrong.

**Cause.** Polars evaluates its skipping predicate on the statistics of chunks that lack the struct or the field.

**Why it is not avoided.** Chunks are immutable, and a column that is declared later is in none of the earlier ones. No fixed release was tested.

**Workaround.** Unfiltered scans work, so filter after `collect()`.
