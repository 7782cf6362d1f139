# `append` stored input that was no lines

**Found by** a model tester of clients. With a closed standard input, `append --key K` stored 934,146 lines of the JDK's module image. It also stored a UTF-16 or gzip file as garbage lines. Each run exited with 0.

**Cause.** The JVM opened its image on the free descriptor 0. With `--key`, nothing parses a line.

**Fix.** The launcher opens a closed descriptor 0 for writing only, so that reading it fails as with `cat`. `LineSplitter`, which HTTP shares, refuses input that starts with
the byte order mark of UTF-16 or UTF-32, or with gzip's header. UTF-16 without a mark is still stored as it is.

**Tests.** `ReaderGroupIT.appendFailsWithAClosedStandardInput`, `LineReaderTest.refusesAnotherEncodingBeforeItsFirstLine`.

**Cost.** Binary lines whose first one starts with those bytes are refused.
