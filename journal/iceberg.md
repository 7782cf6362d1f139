# Streams as Iceberg tables, and large chunks

## Problem

`stream sql` printed a list of files that lasted five minutes and needed the cluster. At 13 MB a chunk, two years of 2 GB/s of telemetry
are a billion files. Spark over `stream files` counted the rows of other streams.

## Options

These were compared on paper; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Finding changes | Listing all chunks for each commit, which grows with history. A list in memory, which needs that listing after each failover. A diff of index trees, which needs old packs. | A change log for each stream in the container's state. It also holds back the deletion of removed chunks. |
| The cut | Whole files only: under continuous scaling each file depends on a later one of another container, so no set is closed. A time: every container's newest file spans it, and it depends on clocks. | End offsets, as in `stream sql`. Whole row groups are hidden by position deletes, without reading them. |
| Partitions | One spec by hour, which a chunk can span, even if windows are cut at the hour: those of 0.1.0 and of slow streams do. | Specs by hour, day, month, year and none; a chunk takes the finest that contains it. |
| Deletes | Deletion vectors, which need format version 3. `iceberg-parquet`, which brings Hadoop. | Parquet position deletes from the chunk writer's own encoders. |
| Snapshots | An hour of them in each version: an idle table would list snapshots whose files are gone. The library's commit also refuses a timestamp a minute before the last. | One snapshot in each version, from `apply()`. |
| Writer | The home container of each stream, each of which would force manifests in all containers. | One node. At 2 GB/s it reads about 17 footers a second. |
| Large chunks | Larger windows: 128 MiB stored is 1.3 GB of events in memory and in the journal. One multipart upload across windows: its parts cannot be read, so the journal could not be truncated until it completes. | At first GET, concatenate and PUT; now `UploadPartCopy` for sources of at least 5 MiB. |

## Merging through the node

At first every compressible chunk below 64 MiB was merged. `bench ingest --payload telemetry --rate 600000`, three alternating pairs of 60 s:

| | Worst 10 s p99, ms | Server cores | Bytes on the wire for each event | Resident memory of a node |
| --- | --- | --- | --- | --- |
| Table and merging | 35.3, 31.6, 35.6 | 9.9, 8.0, 10.0 | 1,480 to 1,500 | 1.8 to 2.1 GB |
| Neither | 16.8, 15.8, 17.9 | 9.6, 7.5, 7.6 | 1,270 to 1,330 | 1.4 GB |

The three runs above 9 cores had a tail reader that lagged. The two features were not timed apart; the bytes and the memory point to the merge.
So for a while only chunks below 8 MiB were merged, which left a busy stream with chunks of 10 to 40 MB and did not restore the p99.

## Merging in the object store

S3 requires 5 MiB of every part but the last, and of the source of a range. A part is therefore all slices of one source, and the new footer is
the last. The node reads only the sources' footers. The CRC32C of a part follows from those of its slices, which the index has, so the copy is
verified without reading it. MinIO refuses a copied part in an upload with checksums; there the node reads the new object back, 4 MiB at a time.
Amazon S3 was not tested: the emulator follows its API reference.

Buckets can be at different endpoints, so sources are grouped by bucket, and the new key is drawn until it hashes to theirs.

| Telemetry at 600,000 events/s for 85 s, three runs each | Merging | Neither merging nor table |
| --- | --- | --- |
| Bytes uploaded for each value byte | 0.095 | 0.095 |
| Bytes copied by the object store for each value byte, with the last chunks still waiting | 0.080 to 0.085 | 0 |
| Object writes per GB, counting each part, creation and completion | 15.6 to 19.3 | 9.8 to 9.9 |
| Bytes on the wire for each event | 1,264 to 1,290 | 1,288 to 1,300 |

At 300,000 events/s, 134 windows averaged 15.1 MB, and the 13 merged chunks had 118 to 133 MB.

The first rule merged every chunk below half the target. Windows of random values have 48 to 64 MiB, so they were copied in pairs, for half as
many files and twice the written bytes. Those are left alone again.

## What the table cost the appends

The suspects were its allocations and its footer reads. With `-Xlog:gc,class+load,dependencies=debug,deoptimization=debug` and a profile, the
steady work of the table and the merges was 0.4 to 1.4% of a node. What showed instead happened once or twice, in the first minute of load:

| Finding | Change |
| --- | --- |
| The first commit came 30 s after the start and loaded about 2,000 classes. Avro's subclass of `ConcurrentHashMap` alone invalidated 50 compiled methods, and Guava's map entries others, two of them in the journal. | The warm-up writes a table. |
| The first `ListChunks` held a container's loop for 25 ms, and the first merge for 12 to 16 ms, both in cold code. | The warm-up runs both. A merge builds its index changes on a worker, and searches the index in one step for each source. |
| The first `UploadPart` sent a read-only buffer, for which Netty loaded `SlicedByteBuf`. That invalidated over 100 methods of the append path on every node. | Parts use the body of other uploads. |
| Thrift read footers a byte at a time from a heap `ByteBuf`, through methods whose type profiles the appends share. | It reads an array. |
| With that warm-up, G1's adaptive threshold settled at the 45 MB of live data: a marking cycle every 6 s on each node, with a remark pause of 8 to 27 ms. | A fixed threshold of 60%, and no cycle for metaspace. |
| The code cache then started a cycle 47 to 63 s after the start, with a remark pause of 35 to 54 ms on a contended host. | `SweeperThreshold=40`. A run of 60 s then had no cycle. |

The logs are of the code with `UploadPartCopy`, so the third and the last two rows cannot explain the earlier runs, whose cause is inferred from
the others. The changes were not timed apart. Three alternating pairs on `79165d5f`, with telemetry at 600,000 events/s for 60 s:

| | Table and merging | Neither |
| --- | --- | --- |
| Server cores | 9.42, 7.84, 9.83 | 9.85, 9.75, 9.57 |
| p99, ms | 17.3, 17.4, 17.8 | 17.0, 17.5, 15.1 |
| Worst 10 s p99, ms | 21.6, 22.1, 24.6 | 19.8, 92.7, 20.0 |
| Resident memory of a node, GB | 1.52 to 1.54 | 1.37 to 1.44 |
| The table's threads, as a share of the nodes' CPU | 0.06 to 0.07% | at most 0.01% |
| The S3 client's threads, which also send the merges' requests | 1.45 to 1.58% | 0.94 to 1.00% |
| JIT compiler threads that were alive at the end | 2.1 to 2.6% | 1.9 to 2.2% |

Two costs remain:

- With the table, the worst window was the first or second in each run, and 2 to 5 ms above that of the two calm runs without it. In one run the
  slowest commits waited for the disk. The first merge and commit on real S3 connections also still hit type guards in Netty's buffers, since the
  warm-up's bucket is in memory. That this explains the difference is a guess.
- While retention moves the start, each commit reads the append times of every slice that spans it, one GET for each segment. In one profile of
  random values at 500,000 events/s, with a retention of 10 s and the benchmark's interval of 5 s, the writing node used 6% of the cluster's CPU
  more than each other node. Over half of that was the JIT compiler. The default interval makes a sixth as many commits.

## The cost of a commit

At 2,000,000 events/s a commit took about 1.8 core-seconds, and caused [the worst second of a run](thread-priorities.md). It had three causes.

| Cause | Change |
| --- | --- |
| Each footer took a HEAD for the size and then a GET | One GET of a suffix range, whose response has the size. A service that answers with another range gets the two requests |
| The snapshot and the append each read a new chunk's footer | The append reuses it. It still reads those of chunks that were merged within the interval |
| Updates ran at normal priority on up to eight cores. Virtual threads have their carrier's nice value, and the warm-up's table creates the carriers | Updates run on platform threads, which the tables' loop starts at its nice value of +10 |

A new chunk now takes one request instead of four, or of two if it has been merged. Passing its statistics through the change log would save that one too, but changes a stored format, since the index has no key bounds.

In one run each at 450,000 events/s on 11 cores, two commits took the table's threads 0.50 core-seconds before and 0.38 after, and the S3 client took 8.3 and 7.7 in those 40 s. But zstd also took 12% less in the
second run, so **neither difference is established**. The nodes showed carriers at nice 0 and the new threads at +10. The effect on the worst second at the full rate was not measured.

## Planning with pyiceberg

pyiceberg spends about 20 µs on decoding an entry, 45 µs on its partition and 210 µs on its statistics, and 1.2 s on the list of 6,500 manifests.
While windows and merges could span an hour, 12,700 of the 18,200 entries whose statistics it evaluated were in the partitions of a day, a month
and a year, and planning took 10.1 to 10.6 s on reserved cores. By those figures, smaller manifests would only move time into their list. Windows now close at the
hour, and a busy stream's chunks are merged only within one.

| 101 million files, objects in MinIO for pyiceberg and in memory for Java | Before | After |
| --- | --- | --- |
| pyiceberg 0.11, a whole hour | 10.1, 10.4, 10.6 s | 4.1, 4.2, 4.3 s |
| pyiceberg, from half past to half past | 11.2, 12.6 s | 4.9, 6.0 s |
| Java, one run | 0.66 s | 0.66 s |
| Median commit | 0.23 s | 0.18 s |

The test assumes that compaction still joins a container's smallest windows across midnight on every fourth day. The queried month is in a
manifest of 2,880 such entries; a full one would add about a second.

## Wrong guesses

- A name mapping with only the table's columns works in Spark, but pyiceberg fails on the unmapped `stream` column.
- Spark could not open `fleet.files`, because the catalog answered `NoSuchNamespaceException` for `streams.fleet`. The client tries a
  metadata table only after `NoSuchTableException`.
- A shared chunk was recognized by the end of its key. A slow bucket appends `-alt1` to it, so the prefix decides.
- `If-None-Match` is no fence once old versions are deleted. The writer lists the later versions after creating its own.

## Earlier figures

All are from a machine with 3 to 8 runnable threads for each core, so only the counts are exact. Planning and commits are those of
`LongHistoryTest` with `-Dtable.days=730`, whose objects are in memory; pyiceberg read the same objects from MinIO. Only the manifests that
they read have all their entries.

| Measurement | Result |
| --- | --- |
| Planning one region and hour of 101 million files, Java, three runs | 0.6, 2.3 and 2.8 s |
| The same in pyiceberg, 15,700 entries in a manifest | 13 to 18 s, with 11 to 12 s of CPU |
| The same with 20,000 entries in a manifest | 8.4 to 26 s, with 7.6 to 10.7 s of CPU |
| Median commit, 73 days and two years, two pairs of runs | 0.20 and 0.21 s; 0.29 and 0.31 s |
| Written bytes per value byte of telemetry in 100 s, without and with merging | 0.111 and 0.199 |
| Object writes per GB in the same runs, without and with merging and the table | 14 and 20 |

pyiceberg's time goes into evaluating entries in Python, about 18,000 of them for their statistics. Two thirds of those are chunks that span
an hour, a day or a month.
