# `read --group | program` skipped events when the program crashed

**Found by** a model tester of suspected bugs. A Python loop that failed at the last line before a pause lost that line, and behind `jq` 200 of 300.
A model tester of clients found the opposite, `bounded-group-pipe-repeats-lines`: a slow program got 65 to 70 lines twice without any failure, since `read` waited only 1.5 s for it.

**Cause.** `PipeOutput` took a read of the pipe, or 500 ms without a close, as "processed". [No writer of a pipe can know that](../pipe-confirmation.md). A socket was confirmed at the write.

**Fix.** `PipeOutput` is deleted. With `--group` or `--save-cut`, a pipe or socket needs `--exec`, whose exit status is a real confirmation, or `--commit-on-write`, which
accepts the loss and repeats nothing. The refusal precedes the group's creation and the cut's file.

**Test.** `ReaderGroupIT.refusesAPipeAndPassesNoLine`. It replaces `repeatsTheLinesThatACrashedProgramHasNotHandled`, which passed only with a program that read single bytes.

**Cost.** A script that pipes or captures such a `read`, or runs it with the output on systemd's socket, needs one of the options.
