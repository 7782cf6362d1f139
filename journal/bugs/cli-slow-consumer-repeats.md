# `read` saved its position only after a whole slice

**Found by** a model tester of readers. A kill after 15 s repeated all 39,461 lines.

**Cause.** A slice was one batch and so one poll, and `read` saved only between polls.

**Fix.** `SliceDecoder` divides a slice into batches of 256 KiB, which bounds the polls of both readers and the distance between HTTP cuts. That alone
only moves the threshold, so `PollPrinter` also flushes every 16 KiB, and commits or saves a cut every 500 ms within a poll. A signal ends a member
after the present 16 KiB. The cut within a poll comes from `getCutBefore`. A first version rewound the offsets of `getCut` in the command, which fails
once a segment has ended within the poll.

**Tests.** `ReplayTest.deliversALargeSliceInBatchesThatEachAdvanceTheCut`, `resumesBeforeEveryEventOfAPollThatCrossesSplitsAndMerges` and
`PollPrinterTest`.

**Cost.** With `--group` or `--save-cut`, one write for every 16 KiB instead of 256 KiB. Its speed was not measured.
