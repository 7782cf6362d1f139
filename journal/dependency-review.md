# Review against S3, Parquet and Netty

A model that did not write the code read the object store client, the catalog, tiering, the chunk codec, the transport, the HTTP listener
and the CLI's input and output. It then tested what it doubted. Amazon S3 itself was not available.

## Faults

| Area | Assumption | Actual behaviour | Consequence before the fix |
| --- | --- | --- | --- |
| S3 | A failed key of a batch deletion is transient | A missing permission is status 200 with `AccessDenied` for each key | Nothing was logged. One such orphan stopped orphan collection, and 1,000 such objects stopped all deletion |
| S3 | A continuation token is absent on the last page | Only `IsTruncated` marks the end. Some services send an empty token, or omit a needed one | An endless listing, or one that ended early |
| S3 | A 404 names the object or the bucket | A response to HEAD has no body | None: the empty range read that used HEAD had no caller, and is removed |
| Netty | A query is percent-encoded | curl sends it as typed, and Netty reads one character for each byte | `key=münchen` was stored as `mÃ¼nchen` |
| HTTP | A failed read lacks its last chunk | HTTP/1.0 has no chunks | A truncated `format=value` response looked complete |
| JDK | Encoding and decoding fail on bad input | They substitute `?` or U+FFFD | Different keys in an argument, a query or a JSON line became equal |
| JDK | A failed write throws | `PrintStream` hides it | `stream sql > FILE` on a full disk exited with status 0 |
| JDK | A local time names one instant | `atZone` chooses one at a clock change | A bound of `read` or `truncate` could be an hour off |
| File system | A rename replaces a file's content | It replaces a link or a device itself, and does not sync | `--save-cut` left a linked cut stale |

Refusing HTTP/1.0 would have been simpler than the reset, but `ab` and some proxies use it.

## Checked without a fault

| Check | Result |
| --- | --- |
| 259,041 events in 7 streams, with null, empty and binary keys and values, headers, extreme event times, both row orders and several pages. Read by PyArrow 25.0 with page checksums, Polars 1.44 and DuckDB 1.5, whole and filtered on keys from 0x80 | Every row equal to the HTTP API's |
| 400 sequences of PUT, range GET, conditional PUT and deletion, of up to 4 MiB, through a TLS proxy that cuts connections | 287 completed with equal bytes, and 113 failed with a connection error. A certificate for another host was refused |
| About 5,000 HTTP appends and reads on three nodes, most of them abandoned or reset, with 30% object store errors | No 500, and no handler or connection left in the inspected node's heap |
| Netty's paranoid leak detection in the last two runs | No report |
| 119 variants of JSON lines, text lines, a cut, settings, a CA certificate and a token | Each was read as documented, or refused with its cause |

A column can mix compressed and uncompressed pages, as the Parquet format allows. Some other readers, such as older versions of cuDF, ignore
the page's `is_compressed` flag and cannot read such a chunk.

## Leak detection under faults

`bin/check-promises --seconds 240 --rate 4000 --seed 805052968`, with leak detection on a quarter of the buffers, stored 892,156 events through six
faults without a leak report. It did report one gap in a segment's offsets. The stream's event count had matched at the final flush, so the gap
arose in the unflushed phase before the restore. There a writer could start before its follower, and an event that nobody had read and that the
restore dropped looked like a gap. The run's objects were already deleted, so this cause is inferred. Delaying the follower by 1 s gave 22 such
reports. The writer now waits for the follower, and the same delay and seed gave none.

## Design

Packages formed cycles in seven modules, mostly because a configuration record sat beside the class that assembles its users.
`ArchitectureTest` now rejects a cycle. The client's API package holds both its public types and its entry point, which creates the state
machines; the test treats those as two layers, since moving either would change the API. `duplicates` found only declarations and accessors. Two
copies of a range check and one of a future combinator, which were shorter than its threshold, are removed.
