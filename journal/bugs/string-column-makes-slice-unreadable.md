# A declared string column made a slice too large to read

**Found by** a model tester of values.

**Symptom.** Three JSON events of almost 8 MiB in a stream with a `string` column were acknowledged and tiered. Every read then failed with
`byteLength=50332234 must be in (0, 50331648)`.

**Cause.** The limit of a slice counted only its records. A string column stores the values a second time inside the slice's byte range, and a reader fetched that range as one message.

**Fix.** `ChunkLimits` halves a slice before its encoding, within a block if necessary, until it has at most 17 MiB of records with a string column, and about a million
declared values. Tiering, compaction and `tier-journals` use it. For slices that are already stored, `SliceFetcher` requests any slice beyond one message in parts of 16 MiB and
verifies their concatenation. The history service neither verifies nor caches such a part, which it recognizes by `eventCount=0`.

**Rejected.** Fetching only the value pages through the page index needs no change of the service, but shredded slices and slices in append order have no page index.
Cutting only between blocks leaves one block of a million tiny events unbounded.

**Tests.** `ChunkLimitsTest`, `OversizeSliceTest`, `WideChunkTest`.

**Cost.** A stored oversize slice needs a new client and a new node; a node of format version 4 answers a part with `DATA_CORRUPT`. With more than four declared columns, a
container reserves more journal space for the records of its slices.
