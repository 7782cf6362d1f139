# `read --exec` loaded confirmed batches again after a later one failed

**Found by** a model tester of clients. With ten failed runs, 20,000 events gave up to 77,166 rows. A cut never advanced if the failing batch came within 500 ms.

**Cause.** `CutPrinter` and `GroupPrinter` each had a loop that saved on a timer and at its normal end. An exception left both without a save.

**Fix.** `PollPrinter` has the only loop. It saves after each successful batch, and at every exit, which includes a failed poll, a closed pipe and a full disk.

The same tester found that `--cut F --save-cut F` failed on its first run. It now begins at the start if that one file does not exist.

**Test.** `ReaderGroupIT.repeatsOnlyTheBatchWhoseCommandHasFailed`.

**Cost.** One commit or one written cut for each batch of about 1 MiB, which already starts a process. Not measured.
