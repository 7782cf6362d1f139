# Opening the data of the three releases

**Question.** `FormatSampleTest` opens small samples that test code wrote. Does format 4 also open what the programs of each release store, and does the last release's example still run?

**Answer.** Yes, at `ea9fe422` and again at `8259875f`. Nothing had to be fixed.

## Data

`0930c15`, `27b4a36d` and `a72a80b2` were built from `git archive`. Each wrote two clusters of three nodes with its own command line and `kcat`: one without security that was stopped, and a secured one whose processes were killed.

Each cluster had an ordered, a hashed and a partitioned stream, and a deleted one. Of its 66,000 events, 33,000 were in no Parquet file. They included values of 2.4 MB, caller sequences, and idempotent,
compressed Kafka batches with headers. Segments were split, merged and moved before and after the flush. For each stream, a cut, a filtered cut and a group were saved in the tiered part and again in the untiered part.

The new build then started on a copy of each cluster. All six passed every check:

| Check | Expected |
| --- | --- |
| A read of each stream | Every field that the old release printed, with positions and append times, in each key's order |
| A Kafka read of the partitions | The same offsets, timestamps and headers |
| A resend of a tiered and an untiered batch, under the old writer id | Nothing is stored |
| 16,500 more events, a split and a merge | Each key continues |
| 12 cuts, 6 reader groups and a Kafka group | Exactly the events that they had not read |
| Tokens, in the secured clusters | The admin and a reader keep their rights, the reader gains none, and a revoked token is refused |
| The deleted stream | Is not listed |
| The Iceberg tables after a flush, in pyiceberg | Exactly the streams' positions, keys and values |
| A kill of all processes, and a restart | The same events, and a healthy cluster |

One of the six writes had to be repeated: on the overloaded machine, the command line of `0930c15` timed out while it connected, before the first append.

Not covered: retention and truncation, compacted chunks, event times from the command line, extra buckets, and a kill during appends.

## The example

`examples/client` of `a72a80b2` was compiled unchanged, with Java 17 and an empty `io/tierstream` in Maven's local repository, against the release archive of `8259875f`.
It printed the expected events and duplicate counts, on a cluster with and without security. It needed none of the changelog's steps for applications.

## Samples

The blobs of sample sets 1, 2 and 3 have the same ids as in `0930c15`, `27b4a36d` and `a72a80b2`.
