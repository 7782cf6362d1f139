# Typed columns in the one stored copy

## Problem

The table had one binary `value`, so a query of one field took 6 to 11 times as long as on typed Parquet, and read 4 to 27 times the bytes. Storage is also
the largest bill, so a second, typed copy was ruled out.

## Declared columns

| Question | Rejected, on paper | Chosen |
| --- | --- | --- |
| Extraction | From a value's path through its templates: it is faster, but covers only packed values, and would be a second definition of JSON. | Jackson's streaming parser. Only streams with columns pay for it. |
| Why a field is null | One status for a row, which cannot say which columns existed. A start time for each column, which depends on clocks and on when each container learned of it. | A struct with a status for each column. Schema evolution makes it null in earlier chunks by itself. |
| A number as a timestamp | A unit in the declaration. | The magnitude, which is unambiguous from 1973 to 5138. |
| Shared chunks | No sharing for streams with columns, which multiplies object writes. | They stay without columns, and are in no table. Compaction adds the columns. |

One DuckDB thread, a local chunk of 440,000 telemetry rows in 129 slices with five declared columns, against one PyArrow row group with zstd. Least CPU time of 15
queries, on a busy machine; our bytes include 0.37 of footer.

| Column | Bytes a row | Typed Parquet | Time, ms | Typed Parquet |
| --- | --- | --- | --- | --- |
| A double with two decimals | 2.58 | 1.53 | 21.3 | 7.7 |
| A latitude | 6.65 | 7.02 | 21.9 | 12.5 |
| A long | 1.82 | 1.80 | 14.4 | 6.9 |
| A timestamp | 2.43 | 1.30 | 17.1 | 6.8 |
| The key as a string | 0.56 | 0.15 | 19.8 | 8.1 |

**That misses the goal of 1.5 times.** A row group is one segment's part of one window, here 3,400 rows, so each has its own dictionary and 19 footer entries.
Against PyArrow row groups of that size, the five queries took 0.8 to 1.25 times as long, and read 0.7 to 1.05 times the bytes; the key took 1.65 times.

With segments of 16 MB/s, a row group has about 12,000 rows. The same comparison for 480,000 rows in 40 slices, least of 25 queries; our bytes include the footer:

| Column | Bytes a row | Typed Parquet | Time, ms | Typed Parquet | Ratio |
| --- | --- | --- | --- | --- | --- |
| A double with two decimals | 1.89 | 1.52 | 11.0 | 6.4 | 1.72 |
| A latitude | 6.42 | 3.83 | 10.4 | 7.0 | 1.50 |
| A long | 1.53 | 1.80 | 5.0 | 4.5 | 1.11 |
| A timestamp, with 250 rows a millisecond | 1.96 | 1.23 | 11.0 | 4.6 | 2.42 |
| The key as a string | 0.20 | 0.08 | 7.1 | 6.0 | 1.17 |

Three of five are now within 1.5 times the time. A slice is one row group so that a reader can fetch it alone, which bounds what this layout can gain.

## Values as columns

The first plan was to rebuild a value from the declared Parquet columns and a residual. But a `DOUBLE` keeps neither `1.50` nor the size: the telemetry's fractions as doubles are as large as its rows.
So the section is our own, and a declared field is stored in it too, for 1 to 6 bytes.

It uses the writers' templates, or trains its own. A decimal field is an integer and a format, which also covers dates and trimmed fractions; hex is split into groups of 8 digits.
Each column takes the best of three predictors, separately for a key's first row and for the others. A residual's sign and two highest bits are a symbol for zstd, and the rest is stored raw.
Symbols are compressed with and without a match search, since chance matches in a small alphabet cost more than they save. These choices were not measured apart.

| Whole chunks, bytes an event | Rows before | Rows now | Columns |
| --- | --- | --- | --- |
| The benchmark's telemetry, 33 events a key | 96.4 | 95.5 | 37.4 (-61%) |
| The benchmark's logs | 149.2 | 149.2 | 79.3 (-47%) |
| Helsinki transit positions, by vehicle | 27.5 | 26.7 | 17.5 (-36%) |
| The same with two more members, appended to a cluster | | 30.7 | 18.9 (-38%) |
| That with five declared columns | | 37.4 | 25.3 (-32%) |

Their CPU is in [chunk-encoder.md](chunk-encoder.md).

**A wrong guess** was 1 µs to rebuild a row. The first rebuilder visited eleven objects for each of 57 fields, and took 3.5 µs beside 0.85 for rows, on a busy machine.
One array for each column, linked steps and no storage for a column's constant start gave 2.8.

**Replay.** `bench replay --payload telemetry --storage columns --rate 200000 --warmup 30s --duration 12s` gave 616 MB/s on a quiet 32-core machine, **against a goal of 1 GB/s**. It fetched and rebuilt 1.42 times the region,
since a section has no page index, and kept about three cores busy, presumably because the reader's buffer holds few decoded slices. Rows outside a reader's keys are now skipped or not reached, and tables for residuals and digits took
4 to 10% and 3 to 9% off a row, 13% together. After that the replay ran only on an overloaded machine, where it verified every event; its rate is not measured.

**Declared columns and the saving.** A declared field is stored twice, so the saving of 35% depends on the declarations. Helsinki's positions with a speed, a latitude, a long, a timestamp and a string take 38.3 bytes as rows and 29.1 as columns (-24%);
the latitude alone is 5.2. Bit widths rounded up to whole bytes, which zstd can then compress, gave 37.4 and 28.1 (-25%), and nothing for telemetry. That was not kept.

## Real events as rows

`RowCompressor` alone stores real sets in 6 to 60% more than zstd, but the trial of a chunk's first page already avoided it. What remained was zstd's own choice of
parameters: below 256 KiB, level 1 takes shorter matches than above.

| Values only, bytes an event | One frame at level 1 | Pages at level 1 | With matches of 7 bytes | Level 2 | Level 9, at 4 to 14 times the CPU |
| --- | --- | --- | --- | --- | --- |
| Helsinki, JSON | 22.75 | 23.26 | **22.51** | 24.90 | 20.50 |
| Delhi, Protobuf | 28.22 | 28.27 | 28.38 | **27.22** | 24.03 |

The trial now has all three fast settings. Keys, offsets, times and the footer add 4.2 and 4.8 bytes an event to these.

So a whole chunk is larger than one frame of its values alone, and smaller than one frame of the same content. With a new append time every 150 events, and rows of a key, an offset, a time, a length and a value:

| Bytes an event | Chunk | Its offsets, times and keys | Level 1, values only | Level 1, whole rows |
| --- | --- | --- | --- | --- |
| Helsinki | 28.0 | 1.7, 2.0, 0.5 | 22.8 | 31.7 |
| Delhi | 32.8 | 1.8, 2.1, 1.0 | 28.2 | 37.4 |

Even level 9 would not pay for those columns in the first set, by the table above.

## Incremental reads

Spark's streaming source returns the files that each `append` snapshot adds, and ignores delete files. Our commits are not like that: a merged chunk can hold rows of chunks that were
in the table and of chunks that never were, and a chunk can be partly hidden by the cut. So each version has two snapshots. The `append` lists the chunks with new events, also
those that have been merged away since, and the real snapshot follows as a `replace`.

A compaction could mix shared slices, which are new to the table, with the stream's own, which are not. It now writes one chunk for each kind.

**A wrong guess.** The test with Spark lost its position, and the limit of 256 versions was blamed and raised to 4,096. It failed again. A container forgets its earlier incarnations,
so after a start or a move the table's progress may be unverifiable, and the update lists all chunks. Every listing restarted the history. Now it does so only if the listing differs
from the last version by more than the change logs say.
