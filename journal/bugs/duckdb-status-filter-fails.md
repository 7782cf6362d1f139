# A filter on `decode_status` in the view invalidated DuckDB 1.5.1

**Found by** a model tester of the lake.

**Symptom.** `WHERE decode_status.speed = 'ok'` failed with "INTERNAL Error: Calling StructValue::GetChildren on a NULL value" if a chunk preceded the first declared column.

**Cause.** DuckDB 1.5.1 pushes the filter on a field into the scan, where the struct of such a chunk is a constant null. Version 1.5.6 has no such error.

**Fix.** The view selects the struct through a `CASE` expression.

**Test.** `SqlViewIT.exposesDeclaredColumnsAndMarksRowsFromBeforeEach`, with DuckDB 1.5.1.

**Cost.** A filter on a status no longer skips row groups by their statistics.
