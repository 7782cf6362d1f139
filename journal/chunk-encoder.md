# The CPU cost of tiering

## Problem

In a node, encoding took 2.8 to 3.2 µs for a telemetry event and 1.8 µs for 1 KB of random bytes, and the upload of random bytes another
0.75 µs. The whole server may use 8.3 and 6.25 µs. The goal was half of the tiering cost, with no more stored bytes.

## Method

A throwaway program encodes one cold window on one thread: 192 MiB in direct slabs of 1 MiB, entries of 60 blocks of one event, 64
interleaved segments, and 9,600 keys with Zipf rates. Windows of logs and of 100-byte events are 48 to 96 MiB. Each version has its own class
loader, and the versions alternate within one JVM. Figures are nanoseconds of thread CPU time per event, as median (range). The machine had a
load average of 20 to 160, which moved all figures by up to a factor of two, so compare only within one row.

## Roofline

Short loops over 256 MiB, with an item every 1,100 bytes; nanoseconds per item, best of five, at 2.6 GHz in a virtual machine:

| Access | Pages of 4 KiB | Huge pages |
| --- | --- | --- |
| One byte, in random order, each address depending on the previous load | 414 | 215 |
| The same with independent addresses | 22 | 7 |
| Copy 1 KiB, in sequence | 86 | 55 |
| Copy 1 KiB, in random order | 268 | 112 |
| The same after loading the first line of 64 items | 192 | 109 |
| After loading their first three lines; all lines | 218; 285 | 121; 146 |

So a miss costs 22 ns or 414 ns, according to the code around it. For random bytes the floor is about 300 ns: two visits to each header, the
gather and two CRCs. Telemetry has 40 sequences and 100 literals an event, for which zstd's entropy stage needs about 600 ns. The
bundled library does not export `ZSTD_compressSequences`, so the callback stays. With that the floor is about 900 ns and the search for matches.

## What each change gained

| Change | Values | Before | After |
| --- | --- | --- | --- |
| Overlapping misses | Random, 1 KB | 1,071 (864-1,755) | 722 (512-868) |
| | Random, 100 bytes | 597 (569-837) | 316 (303-322) |
| | Telemetry | 3,011 (2,604-3,384) | 2,522 (2,281-3,170) |
| | Logs | 2,451 (2,358-2,664) | 1,972 (1,894-2,165) |
| Matches from bit masks | Telemetry | 2,522 (2,281-3,170) | 1,921 (1,810-2,698) |
| | Logs | 1,972 (1,894-2,165) | 1,964 (1,894-2,074) |
| Fewer trials of both match finders | Telemetry | 1,921 (1,810-2,698) | 1,748 (1,690-2,351) |
| | Logs | 1,964 (1,894-2,074) | 1,906 (1,805-2,031) |

All three together, nine alternating runs at a load average of 100. Stored bytes fell by 0.8% for telemetry, and are the same for the others.

| Values | Before | After | Ratio |
| --- | --- | --- | --- |
| Telemetry | 5,723 (4,930-6,185) | 3,065 (2,830-3,944) | 0.54; 0.58 in the quieter run above |
| Random, 1 KB | 1,090 (874-1,800) | 589 (542-841) | 0.54 |
| Random, 100 bytes | 586 (503-1,116) | 315 (297-581) | 0.54 |
| Logs | 3,343 (2,809-4,858) | 2,459 (1,910-2,794) | 0.74 |
| Random, 1 KB, blocks of 15 events; another run | 956 (832-1,074) | 610 (537-683) | 0.64 |
| Telemetry, blocks of 15 events; that run | 2,461 (2,265-3,127) | 1,609 (1,595-2,141) | 0.65 |

**Overlapping misses.** The old prefetch loop read through `ByteBuf.getByte`, which on a slice is a chain of calls and cold objects. It took 43%
of the time for random bytes, presumably because so few iterations fit in the processor's instruction window. The loops now read `ByteBuffer` views. The walk
from block to block, and from record to record in a block, is a dependent chain; `Prefetcher` follows up to 64 such chains in turn. A view does
not notice that its buffer has been released, so the encoder checks the reference counts itself.

**Matches from bit masks.** `MatchScanner` compares 64 bytes with word arithmetic, and extracts the boundaries of all matches without a
branch for each. The search alone went from 1,178 to 783 ns per KiB with 20 events a key, and from 1,113 to 870 with four. On logs, where the offset changes
at every second match, it went from 1,650 to 2,208; there zstd's own parser wins the trial, so only trials pay. Matches now enter the hash table
only when a search needs it. That saved almost no time (811 to 783), but telemetry went from 103.88 to 103.02 stored bytes.

**Fewer trials.** A trial came every 32 pages. It now does so only when the compression ratio has changed, and otherwise every 256 pages.

**The upload's checksum.** The worker's pass over cold memory took 109 to 127 ns per KiB. The encoder now combines the slices' CRC32C values, and
hands the result over in a `ChecksummedBuffer`. The connection's thread takes 446 to 504 ns per KiB against a loopback server that discards the body. The largest items in its
profile are the kernel's copy, wake-ups and page allocation, and writes already have 1 MiB, so it was left alone.

## What did not help, or was not adopted

| Change | Result |
| --- | --- |
| Loading one, two or four lines of each value before the gather; groups of 16 instead of 64 | 623, 620, 620; 588 ns, all within the noise |
| Unrolling the comparison by hand | 1,074 against 932 ns per KiB for the search |
| One transposition of 8 by 8 bits instead of eight multiplications; no bounds checks, through `Unsafe` | 1,058; 923 against 898 |
| `Long.compress` instead of a multiplication; six unconditional boundaries instead of eight | 768; 757 against 783, within the noise |
| The Vector API for the comparison | 753 against 932, which is a tenth of the encoder. It is an incubator module, which needs a JVM option and prints a warning at each start |
| Huge pages for slabs | The roofline promises about 110 ns. Not built: a slab is half a huge page, and `failover.md` has the cost of faulting them on an event loop |
| Keys and locations in flat arrays, from the first scan of the window | Not built. A second visit to a header costs 22 ns, and the arrays could be several times larger than a window of tiny events |
| Fewer samples of incompressible pages | Not built. zstd is 4% of the time for random bytes, and skipped samples would store mixed data uncompressed |
| Matches that reach into the previous zstd block | Not built. The callback's contract gives it no history |

The first guess was that the match finder only mispredicted branches, and that masks would make it four times faster. They removed a
third. What remains is spread evenly over the comparison, the boundaries and the sequences, and about equals the entropy stage.

## Packed values

Values now reach tiering packed. Before, a side thread unpacked each for 1.8 µs, and tiering took 2.9 µs at 1,200,000 events/s. The goal was 2.2 µs for both. **It is missed.**

On a quiet 32-core machine, three nodes at 1,200,000 telemetry events/s, alternating runs. The time is that of the tiering threads, on hyperthreads with busy siblings.

| Matches from | µs an event | Stored / values |
| --- | --- | --- |
| The search | 3.85, 4.23, 3.83 | 0.096, 0.095, 0.095 |
| The values' paths through their templates | 3.47, 3.58, 3.66 | 0.093, 0.093 |

| Part of that | Share |
| --- | --- |
| zstd's entropy stage, about 45 sequences an event | 33% |
| Decoding | 24% |
| Sequences from the templates, or the search for a page with an untraced value | 20% |
| Scanning the window, mostly misses of the cache and the TLB | 12% |
| Keys, the other columns, page headers and the footer | 11% |

So the entropy stage and decoding alone take 2.0 µs. Both follow from storing plain text in standard zstd frames, which SQL engines need.

One thread on that machine, beside four others, median of six passes over a cold window; the last two rows are opt-in:

| Input and storage | Write, µs | Read, µs | Heap, bytes an event |
| --- | --- | --- | --- |
| Plain, rows | 2.24 | 0.95 | 35; 171 before |
| Packed, rows | 2.53 | 0.85 | 46 |
| Packed, rows, three declared columns | 7.75 | 0.78 | 1,182 |
| Packed, columns, with verification | 8.05 | 2.76 | 414 |

The other changes were compared on a machine with a load average of 50 to 110, where versions alternated in one JVM and single passes differed by 30%:

| Change | Result |
| --- | --- |
| Matches only at the start of a field | 98.4 stored bytes against the search's 96.4, since a 32-digit id changes in its middle. A coarse search in long fields gave 95.5. |
| Sequences in zstd's layout, without a second pass | 3.79 against 4.14 µs. It first stored 97.6 bytes, because a row's last two bytes were too short for a match of their own. |
| Two short loops instead of one of 80 instructions with spills | 3.48 against 3.28; not kept |
| Loading packed values before decoding them | 3.78 against 3.85; not kept |
| A window whose blocks are already grouped by segment | 3.57 against 4.10. That bounds the gain of grouping them in the first scan, which needs a copy of the window; not built |
| Pooled zstd contexts and native buffers | Page faults of tiering fell from 13,000-21,000 a second to 2,100, on the quiet machine. Each freed block had also interrupted the event loops. |

**The wrong guess** was that templates would make matches nearly free. A step costs almost as much as searching its 18 bytes, and the gain is a tenth of the encoder.
[Transcoding](transcoding.md) has since replaced this design. Uploads are still not paced, since that [gained nothing](fleet.md) on separate machines.
