# When `read` saves a position

**Problem.** `read --group | program` committed a line when the pipe accepted it. A program that crashed after 100 of 144 lines resumed at 144.
`--save-cut` did the same. A pipe carries no acknowledgement, and its writer never learns the reader's exit status.

## Options

| Option | Result |
| --- | --- |
| **Refuse a pipe unless an option accepts the loss** | Exact. First rejected, since it breaks every script and test that captures the output. Chosen after [the next option lost lines](bugs/pipe-crash-skips-line.md) |
| Commit what the program has read (`FIONREAD`) | Python reads 8 KiB ahead, so all 144 lines are read before the first is handled. No gain |
| Find the reading process in `/proc`, and wait until it blocks | A program that waits for its database blocks in `poll` too. It fails across `ssh` and containers |
| Send an empty line as a probe | `json.loads` fails on it |
| Leave the last line uncommitted | Every later run prints it again, and a split waits for its commit forever |
| Commit a line when the program reads again after receiving it | Released in `8798e18f`, and removed. `PipeOutput` withheld the last line feed until the pipe was empty, which forced that read |
| **Run a command for each batch** | Added as `--exec`. The exit status is a real acknowledgement, so it is exact for any program |

## What that could not confirm

- A program that reads ahead of its work, such as one behind `jq`, or one that collects rows for a transaction, looks like one that has finished.
- So does Java's `BufferedReader`, which keeps reading while bytes are available. By reading, that is why the first version of the crash test once saw all its lines confirmed on a saturated machine.
- No read follows the last line before a pause. It is committed if the program still has the pipe open 500 ms later.

No writer can be exact for these. A program that has read all bytes and then succeeds, and one that has read them and then fails, do the same to the
pipe until the second closes it, which can take any time. A writer that must decide, at its end or because a split or another member waits, either repeats
those bytes for both, or commits them for both. The manual sends such programs to `--exec`.

A model reviewer has checked this argument, and corrected its scope. The two programs do differ in the end, and a following reader on which nothing waits
could leave its last line unconfirmed. The 500 ms there are a choice: an idle group shows no lag, and repeats no line after a kill.

## Measured with `PipeOutput`

One run each, on a busy machine, with 1,000,000 lines of 530 bytes: without a group 1.2 s; a group into a file 2.1 s, into `wc` 2.8 s, and with
`--exec wc` 3.6 s in 511 batches. A Python loop that exits at line 100, 54,321 and 1,000,000 was repeated from line 29, 49,776 and 999,989.
A group in a pipe waits 500 ms at its end, and where it has only segments that wait for their predecessors.
