# The view of `stream sql` returned wrong rows when a query filtered `value`

**Found by** a model tester of clients, with valid JSON events and no fault. Release 2 has the same view.

**Symptom.** In DuckDB 1.5.1, `WHERE value LIKE '%alarm%'` counted 264 of 417 rows in a view with `--key-prefix`, and 0 of 11 beside a condition on `key`.
Other conditions returned rows that did not match, failed with "Malformed JSON", or crashed DuckDB.

**Cause.** The view defined `value` as `coalesce(try(decode(value)), value::VARCHAR)`. DuckDB 1.5.1 evaluates that `TRY` wrongly in a filter after another filter
has removed some rows. The defect is DuckDB's, and its mechanism was not examined. The same kinds of query were right in 1.5.6, the only version that the tests ran.

**Fix.** The view matches `hex(value)` against the grammar of UTF-8, and decodes only what matches. Its results are unchanged, also for binary values.
No other SQL in the code, manual or examples uses `TRY`.

**Rejected.** `decode(value, 'replace')` overwrites its input in 1.5.1, which corrupts `value_bytes`. Applying it to `value || ''::BLOB` works, but
only while the optimizer keeps that copy, and DuckDB 1.4 could no longer create the view.

**Tests.** `SqlViewIT.filtersValuesAfterAKeyFilterInDuckDb151` runs DuckDB 1.5.1, which the build copies from Maven Central, and fails without the fix.
`SqlViewIT.decodesExactlyTheValuesThatAreUtf8` compares the view with Java's decoder at the boundaries of the grammar, and passes with both expressions.
Once, in each of 1.4.3, 1.5.1, 1.5.6 and 2.0.0, 200 random filtered queries matched a materialized copy. Half of them read text, binary and null values, and one value of 8 MB.

**Cost.** Queries that use `value` take more CPU. One scan of a million values of 256 bytes on 4 cores in 1.5.6 took 0.73 s instead of 0.19 s, and 0.24 s with the
rejected copy (one run each). `value_bytes` has no such cost. The tests download another 84 MB.
