# Transcoding packed values to zstd

## Problem

Tiering was the largest cost of the main job: 3.5 to 3.8 µs for a telemetry event, of the 5.9 that a server may take, and uploads took another 0.4. The goal was 2.2 µs for both. **It is missed:
they take 2.8 and 0.3 to 0.4.** Each value was decoded into its page, compared with the previous row, and handed to zstd through a callback ([before](chunk-encoder.md#packed-values)).

## Roofline

A chunk's `value` must be plain text in standard zstd frames, and entropy coding is the library's. An event has 58 steps through its templates, of which about 40 change, so it needs
40.7 sequences and 108 literals. With a busy sibling, a thread of these machines runs about 10 independent additions a nanosecond, and the loops below take the time that their instruction counts predict.

| Part | Floor, µs | Basis | In a node, µs |
| --- | --- | --- | --- |
| zstd's entropy stage | 0.75 | A C program that passes recorded sequences to the library: 0.72 to 1.05 | 1.10 |
| Sequences and literals from the symbols | 0.35 | Estimated: 66 comparisons of 30 instructions, and 40 sequences of 25 | 0.98 |
| Gathering a slice from the window, and its keys | 0.15 | Estimated: one sequential and one random pass over 250 bytes | 0.36 |
| Other columns, pages, checksums and trials | 0.10 | Estimated | 0.28 |
| Uploads | 0.05 | The kernel's copy of 90 bytes, as measured | 0.38 |
| Sum | 1.4 | | 3.1 |

The last column is a profile of three nodes at 1,200,000 events/s on a 32-core machine, with 4.6 cores of steal. Of the library's time, 41% is the sequences' bit stream, 18% the search for repeated
offsets, 12% histograms, 8% the Huffman coder, 8% length codes and 7% tables.

## Options

One thread on a busy machine encodes a cold window of 250,000 events in 20 segments. Times drift by a third there, so each is a share of a profile, scaled so that the entropy stage takes 900 ns.

| Design | Decoding and sequences, ns | Chunk, bytes an event |
| --- | --- | --- |
| Decode, then compare the text (in a node's profile) | About 1,200 | 95.5 |
| Compare each edge's symbols with stored words | 800 | 91.5 |
| The same, with the first row as a block of its own | | 90.2 |
| Runs of numbers, compared with the page's earlier symbols in one loop | 830 | 90.5 |
| That loop without bounds checks, through `Unsafe`; not kept | 750 | |
| That loop split in two, and no loop for a field of up to 16 characters (`3078bcfb`) | 745 | 90.5 |
| **Predicted cells** | **620** | **90.6** |
| Cells with masked indexes and one packed position; not kept | 610 | |

The rows after the first exclude about 150 ns for loading and expanding the frames.

**Predicted cells.** Most steps have the choice and the length of the last step with their edge. So a step is kept as words of symbols with a mask, and each word links to the one that followed it. One loop checks
those for every kind of field, and lists the changed ones; a second makes sequences of the list. Only a step that contradicts its prediction is parsed.

**The bytes** fell because a match may now refer to the page's earlier block, and because the first row's letters no longer lengthen the codes of digits.

**A second build of zstd.** zstd-jni exports neither `ZSTD_compressSequences` nor `ZSTD_compressSequencesAndLiterals`, up to 1.5.7-28 and in 1.6.0-1. LWJGL's binding has both, so servers load it too, and the
callback with its native stub is gone. Its entropy stage is no faster. The alternative, not built, was the callback over a page in which only the literals are written: zstd stores a block raw when it does not shrink, which would then store wrong bytes.

Other changes, each by itself:

| Change | Result |
| --- | --- |
| Loading all of a packed entry in order, instead of following its blocks | The first scan fell from 170-190 to 50-95 ns |
| Loading a page's frames before converting them | Expanding the symbols fell from 125 to 35 ns, for about 50 in the loads |
| An event's fields in one array, without references | Within the noise here; it also removes two of G1's barriers an event |
| Presetting the offset after a changed length | Nothing; not kept |
| `-XX:-UseFPUForSpilling` | Nothing |

Logs, Helsinki's positions, plain telemetry and random bytes are stored in the same bytes as before, in 1.02 to 1.04 times the time. For the first two a search wins the trial: transcoding would store 24% and 18% more.

## In a node

Three nodes at 1,200,000 events/s, one run before and two after, all with 4 to 8 cores of steal: tiering took 4.54 cores before, and 3.36 and 3.46 after. Stored bytes fell from 0.093 to 0.089 of the values.
At 1,800,000 events/s it took 5.2 and 5.5 cores, and no append was refused.

## Uploads

Their cost is requests, not bytes. A window makes about 20, of which 13 are reads of the [fence](fence-chain.md), the owner and manifests, and 3 belong to the merge of chunks. A node sends 10 to 30 a second, so in a run
of a minute most of the SDK is still interpreted or profiled, and a request takes several milliseconds. The checksum is already combined from the slices', and the body is not copied in user space. Nothing was changed.

## A second profile

Three nodes at 1,500,000 events/s on 22 Intel cores took 2.43 µs an event for tiering, and 0.35 for uploads.

| Part | Share |
| --- | --- |
| zstd's entropy stage | 39% |
| Sequences and literals from the symbols | 37% |
| Gathering a slice and its keys | 12% |
| The other columns | 4% |
| The first scan of the window | 3% |
| Trials | 1% |
| Page faults and all else in the kernel | Under 1% |

Dividing oversized chunks and checking their limits, which were added since the first profile, did not show.

One thread on shared cores encoded a cold window of 240,000 events in 20 segments, in about 1.7 µs an event. Versions alternated in one JVM, 15 to 25 times; the table has medians of their ratios in thread CPU time. All wrote the same bytes.

| Change | Time | Decision |
| --- | --- | --- |
| Hashing and comparing a key in its buffer, since words read from a fresh copy wait for its stores | 0.965 to 0.972; logs 0.98, Helsinki's positions 0.96, random values 1.00 | Kept. In three nodes, keys fell from 4.3 to 2.0% of the encoder |
| Flat arrays of the previous row's cells, in place of the linked cells | 0.97 to 1.01 | Not kept |
| The same, with one word for a change and no range checks for sequences | 0.98 to 1.00 | Not kept. In three nodes the transcoder took 0.85 to 0.95 of zstd's time, against 0.71 to 1.14 in 29 with linked cells |
| No check of the reference count for each block | No gain | Not kept |
| Loading packed blocks without following their records | 1.03 of the first row's version | Not kept |

**What stands in the way:** three quarters of the time are the library and two loops, and the loops are bound by instructions. A row has 65 cells and only 1.4 mispredicted steps. The flat loops compile to about 38 instructions a cell
and 50 a change, and samples are spread evenly over those. Comparing eight symbols at once through bit masks would save an estimated 5% of tiering, and was not built.

A cheaper request does not help much either. These are µs of CPU for a range GET of one byte in a new process, one run each, plus those of the compiler:

| Requests | The SDK's client | Only its signer and its HTTP client; not kept |
| --- | --- | --- |
| 21 to 320 | 3,841 + 3,226 | 2,101 + 2,292 |
| 321 to 1,020 | 2,342 + 1,729 | 1,156 + 1,272 |
| 1,021 to 3,020 | 1,704 + 1,477 | 842 + 808 |
| 13,021 to 33,020 | 528 + 205 | 312 + 8 |

So uploads cost about a third as much after the first 13,000 requests. The second column would need its own addressing and error parsing, for half of that.

## Wrong guesses

- Writing and comparing the 1 KB seemed to be the cost. Without it, the whole encoder gained only 9 to 15%: the cost is instructions for each step.
- A loop of 30 operations in the source was 90 to 100 instructions. Each bounds check keeps the state of its deoptimization alive, and C2 then spills half of the loop's variables. Small loops with few variables gained more than removing the checks.
- Tiering's thread count seemed to be why nodes throttled at 2,000,000 events/s. Twice as many threads changed nothing at 1,800,000.

## Not built

| Option | Estimated gain | Why not |
| --- | --- | --- |
| Our own coder of zstd's sequences, joined with the second loop | 0.4 to 0.5 µs | General compression stays a library's |
| Passing repeated offsets as codes, which the library does not validate | 0.15 µs | It relies on an integer overflow in the library |
| No match for a constant of one byte | 0.1 µs | About 5 more stored bytes, which cost more than the CPU |
