# Valid JSON lines were refused, and then broke a node's HTTP appends

**Found by** a model tester of the clients.

**Symptom.** Lines had about 1,800 numbered field names in all, such as `cell_voltage_p03_m11_c07`. `append` exited with "invalid JSON", and HTTP answered 400.
Until the node restarted, other clients' lines with a new field name then got 400 or 500.

**Cause.** All parsers of a process shared Jackson's table of field names. Its hash only adds up a name's bytes after the twelfth, so such names collide.
The table overflowed, and stayed full.

**Fix.** `LineParser` uses no table. Jackson would then replace invalid UTF-8, so the parser decodes the line itself. It also accepts names over 50,000
characters and numbers over 1,000, which Jackson's defaults refused. `JsonBody` had the same mistake, and now has a table for each request.

**Tests.** In `LineParserTest`: `acceptsAnyNumberOfFieldNamesThatDifferOnlyAtTheirEnd`, `acceptsLongNamesAndNumbers` and `refusesInvalidUtf8`. `JsonBodyTest`.

**Cost.** Parsing a line of 185 bytes took 760 to 1,040 ns instead of 620 to 750, in three alternating runs of a loop on a busy machine.
Overlong encodings and encoded surrogates, which are not UTF-8, are now refused too.
