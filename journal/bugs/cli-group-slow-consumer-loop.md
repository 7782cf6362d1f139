# `read --group` repeated one slice without end

**Found by** a model tester of readers. A consumer of 100 lines/s received each line again after 310 s.

**Cause.** One poll took longer to print than `processingTimeout`.

**Fix.** See [cli-slow-consumer-repeats](cli-slow-consumer-repeats.md). Each commit within a poll restarts the timeout.

**Tests.** `PollPrinterTest.savesAtLeastEverySecondAndOnlyFlushedLines`.

**Cost.** The same.
