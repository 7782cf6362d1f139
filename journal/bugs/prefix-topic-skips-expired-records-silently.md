# A consumer of a prefix topic skips its expired records without an error

**Open.**

**Found by** a model tester of the reader fixes, as a regression of [prefix-group-expires-behind-gap](prefix-group-expires-behind-gap.md).

**Symptom.** A consumer with `auto.offset.reset=error` was at offset 10 when the records 10 to 99 of its prefix were truncated. It got record 100 instead of `OFFSET_OUT_OF_RANGE`.

**Cause.** `RangePartition.searchFromStart` continues every expired offset of a prefix topic at the first retained record, and `TrimmedLog.locateOffset` does so after DeleteRecords.
Nothing records whether the expired events had the prefix, and a fetch does not carry `auto.offset.reset`.

None of these options was built.

| Option | Why not |
| --- | --- |
| Refuse every expired offset again | That bug was worse: with default settings, a caught-up group reset to the end and skipped retained records |
| Consult the key ranges of the expired chunks | They are deleted after about an hour, and a range that overlaps the prefix does not prove a record |
| Store the last expired append time of each prefix topic and partition | Exact, but it needs a new stored field, and a scan of the expiring events at each move of the start |

**Test.** `RangeSearchTest.prefixTopicRefusesAnOffsetWhoseUnreadRecordsHaveExpired` is expected to fail.
