# Linked templates beside zstd

## Problem

With [zstd for each value](value-packing.md), a 1 KB telemetry event cost 4.4 to 5.8 µs in its writer, and a decoding of 1.5 to 2.6 µs in both the container and the
reader. The whole event may cost 14 µs at 2,000,000 events/s. zstd searches each value for the same member names, in the same order, every time.

## Options

A prototype compared these on one busy thread. Each cell is packed / plain, and microseconds to encode and to decode.

| Codec | Telemetry | `logs` | Helsinki transit | GitHub events |
| --- | --- | --- | --- | --- |
| zstd 1, 2 KiB dictionary | 0.208, 5.8, 2.5 | 0.183, 4.9, 2.1 | 0.262, 2.9, 1.1 | 0.212, 8.2, 3.0 |
| zstd -1 | 0.305, 5.5, 1.6 | 0.239, 4.6, 1.5 | 0.332, 2.9, 0.9 | 0.258, 7.5, 1.9 |
| LZ4, 4 KiB dictionary | 0.391, 5.7, 1.0 | 0.276, 3.4, 0.9 | 0.385, 1.3, 0.4 | 0.269, 6.3, 1.2 |
| A template for each whole structure | 0.169, 1.7, 0.9 | 0.190, 5.6, 2.0 | 0.233, 0.6, 0.4 | 0.309, 6.4, 2.2 |
| Templates that rejoin after each scalar | 0.169, 1.7, 0.9 | 0.191, 1.9, 0.8 | 0.233, 0.6, 0.4 | 0.414, 4.7, 1.6 |

Linked templates win on regular JSON, and double the size of JSON that is mostly text. So both codecs stay, and a trainer measures them.

## Decisions

- **Symbols of four bits, not a bit stream.** Encoder and decoder work on a byte for each symbol, so a number is one load and one store. A second pass folds
  the two halves of the symbols into bytes, 16 at a time. A choice costs four bits instead of one or two, which is 1% of telemetry and 5% of the transit positions.
- **One step of backtracking** replaces terminators and lookahead. A string that leaves its pattern halfway becomes text, and the time stays linear.
- **A dictionary is templates or zstd's, never both.** A value that matches no template is a zstd frame with the stored templates as its raw dictionary, since
  they hold the member names. Entries thus carry 0.8 to 1.5 KB of dictionary instead of 2 or more, and writers, containers and readers still see opaque bytes.
- **Decoding is total, and containers check only the header.** The plan was a structural validation of 0.35 µs. But zstd frames have no such check, and
  would have kept a side thread for themselves. A frame that does not decode is now defined as its own bytes and zeros, which its writer could have sent
  anyway. The price: a client with a defective encoder is no longer refused. A later zstd could also judge a *malformed* frame differently.
- **The choice is by size, with 12% in favour of templates.** In 15 trainings on different samples, telemetry, `logs` and the transit positions always got
  templates, and protocol buffers never. The first dictionary comes from 64 values in 11 to 15 ms, and the next check retrains on 256, which finds rare members.
  After that, training runs when the size rises by 15%, which is checked each second or each 16 MiB sent. A string with more than nine digits is never a constant, or the present second would become one.
- **A new container starts from its writers' dictionary.** Each used to offer its own, so the writers of one stream changed theirs 12 times in a ramp of 8 s.
  zstd's training is skipped once templates beat the joined samples under zstd; its page faults had been 14% of the tiering threads in one profile.
- **A writer no longer stops packing at 100 MB/s.** A backlog was then sent plain, and cost both sides more. One thread that loads irregular values is now
  bound by zstd, at about 250 MB/s.
- **A node's warm-up appends JSON.** The first training in a JVM took 270 to 900 ms on the busy machine.

## Results

One thread on a busy 32-core machine, the fastest of 61 passes. The medians were up to 1.5 times these. Both codecs ran in each process.

| Set | Mean bytes | zstd: size, encode, decode | Templates |
| --- | --- | --- | --- |
| Telemetry | 1,056 | 0.210, 2.84 µs, 0.93 µs | 0.171, 0.75 µs, 0.38 µs |
| `logs` | 989 | 0.183, 2.39, 0.78 | 0.194, 1.04, 0.42 |
| Helsinki transit positions | 246 | 0.260, 1.76, 0.58 | 0.246, 0.38, 0.22 |
| Delhi bus positions, protocol buffers | 101 | 0.548, 1.37, 0.42 | None |

After the first two rows, a separate loop for runs of short numbers, and one pass over longer ones, took 22% off the encoding of telemetry and 12% off `logs`.

What failed, each timed alternately with its parent in one process:

- The same loop in the decoder gained between nothing and 9%, and was dropped.
- Masked indexes, which let the compiler drop the bounds checks, gained nothing. The 40 short numbers of a telemetry event take under half of the time. The rest goes to the 20 steps
  with a choice or a longer field, and to fixed costs.
- The variant that was loaded last ran up to 20% faster, whichever it was, so the figures above are the mean of both orders.

Not built: omitting the decimal point and the length of numbers with a fixed format, estimated at 13 and 25 of 180 bytes.

## Whole runs

A quiet 32-core machine, one run each, before and after templates. The later commit also sends requests more often and uses more containers, which is probably why
the sets that are never packed cost more CPU. The first dictionary reached a writer 0.5 s after the first append of a ramp.

| Load | Append p99, ms | Server cores | Generator cores | Bytes on the wire |
| --- | --- | --- | --- | --- |
| Transit positions, 900,000/s | 26, then 13 | 7.5, then 7.9 | 9.6, then 7.1 | 607, then 546 |
| Protocol buffers, 900,000/s | 21, then 15 | 7.1, then 8.8 | 5.5, then 6.0 | 508, then 539 |
| Random values, 400,000/s | 21, then 14 | 5.7, then 8.3 | 3.2, then 5.0 | 5,390, then 5,463 |
| `logs`, 600,000/s, with heavy CPU steal in both runs | 178, then 498 | 9.6, then 9.4 | 9.8, then 7.7 | 1,323, then 1,079 |

The later `logs` run had twice the steal and acknowledged 576,000/s, so it does not show whether that set is faster.

## The second pass

In a loaded generator, encoding took 0.8 µs and decoding 0.55.

**Roofline.** A telemetry event has 56 steps. The encoder cannot start a step before it has the length of the last field: a load, a subtraction, a mask, a count of zeros, a shift and an
addition, which is 11 cycles. At 0.29 ns a cycle that is 0.18 µs, and copying the value and folding the symbols add about 0.06. The decoder's chain is 7 cycles, or 0.11 µs, plus 0.05.
Both need a whole core for that. A hardware thread whose sibling is busy took 1.3 to 1.5 times as long, and under full load every sibling is. So the limits are about 0.34 and 0.22 µs.

Each row was timed alternately with its parent in one process, as the median of 1,201 batches of 500 values, on a machine whose siblings were mostly busy. Nanoseconds:

| Change | Telemetry | `logs` | Transit positions |
| --- | --- | --- | --- |
| Decoder: a loop for runs of numbers of up to 14 digits, and the trace only on request | 622 to 437 | 642 to 496 | 283 to 257 |
| Encoder: that loop takes longer constants and numbers, and three probed bytes exclude most edges of a choice | 764 to 653 | 1,056 to 899 | 413 to 410 |
| Encoder: no probes for two edges | 660 to 613 | 894 to 861 | 415 to 359 |
| Encoder: find a field's end first, so that the loads of its words do not wait for each other | 613 to 561 | 861 to 795 | 359 to 369 |

The last two came from removing members from the events, one kind at a time. A hexadecimal field had cost 37 ns, seven times a number, because every load of its step waited for the previous one.

What failed, on telemetry:

| Design | Encoding | Decoding |
| --- | --- | --- |
| The run of 44 numbers as generated Java source, with its constants in the code | 723 to 688, and in another process 684 to 647 | 545 to 457; the plain loop later reached the same |
| That run as a tree of method handles with bound constants, 8 to 64 steps in each | 651 to 745, and up to 1,239 | 501 to 519, and up to 1,120 |
| That run as an array of longs instead of linked edges | No change | No consistent change |
| The likely edge of a choice in the inner loop | No change | Not tried |
| Always tracing in the decoder's loop | | 5% slower, and 25% or more on `logs` and transit positions |

The guess that generated code would halve the time was wrong: the runs wait for the length chain and for unaligned stores, not for the interpretation. It would also have needed a bytecode library
in the client, and a compilation after each change of dictionary. These prototypes handled only the telemetry's graph, and were not committed.

A format without decimal points and lengths would save an estimated 29 of 180 bytes. It adds work to each step of the encoder, the decoder and tiering's transcoder, and was not built.
