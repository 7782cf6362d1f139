# A consumer of a prefix topic skipped its expired records without an error

**Found by** a model tester of the reader fixes, as a regression of [prefix-group-expires-behind-gap](prefix-group-expires-behind-gap.md).

**Symptom.** A consumer with `auto.offset.reset=error` was at offset 10 when the records 10 to 99 of its prefix were truncated. It got record 100 instead of `OFFSET_OUT_OF_RANGE`.

**Cause.** Every expired or deleted offset of a prefix topic continued at the first retained record, since nothing recorded whether the expired events had the prefix.

**Fix.** Before an expiry, `PrefixTopicScanner` searches backwards for each prefix topic's last expiring record, and the command that expires the events stores the offset after it (`Topic.ExpiredEnd`, level 5).
An earlier offset is out of range. Only a prefix's first and last partition can have other keys, so a stream has at most 512 ends, and one with boundaries around its prefixes needs no scan.
The ends reach the manifests with the settings. If a damaged chunk stops the scan, the end is that of the partition.

Records that DeleteRecords has hidden still exist, so the fetch reads from the requested offset, and fails at the first hidden record of the prefix.

OffsetFetch had the same mistake: for Sarama, which checks the range itself, it raised every commit to the earliest offset, for all clients but Java's and also during a limit's grace period.
It now does so only if no record lies between them. If reading a hidden gap for that outlasts the request, it raises the commit as before, since Sarama would otherwise skip retained records too.

| Rejected | Why |
| --- | --- |
| Refuse every expired offset again | With default settings, a caught-up group reset to the end and skipped retained records |
| Consult the key ranges of the expired chunks | They are deleted after about an hour, and a range that overlaps the prefix does not prove a record |
| Store the last append time | After the expiry nothing gives its offset, and events of other keys share it |
| Raise `configVersion` with the ends | An update of the stream that overlaps an expiry would be fenced. `StreamInfo.VERSION_ORDER` orders the states of one version instead |
| Search the hidden records when the offset is located | A long gap would outlast every request |

**Tests.** `RangeSearchTest.prefixTopicRefusesAnOffsetWhoseUnreadRecordsHaveExpired` and `PrefixExpiryTest`. On three processes, kcat got the error at the last record's offset and in a group that was behind, and continued from the next offset and in a group that was not.
A simulation with splits, merges, two shared partitions and restarts during the truncations found the exact end in 12 seeds of 5 expiries each. It was not kept.

**Cost.** A truncation of a stream with such a prefix topic waits for the object store, like one with a filtered group. For a prefix without recent records, each expiry reads the expiring slices whose key range overlaps it. One truncation of 2,000,000 events with three prefix topics took 1.9 s, with the start of the command.
Expiries below level 5 record nothing, so those records are still skipped silently.
