# One cut link filled the journal although the bucket was healthy

**Found by** a model tester of the journal.

**Symptom.** With the link between two of three nodes cut, free space fell to 20%, and every stream stalled with under 300 KB untiered.

**Cause.** The files of the unreachable owner stayed, as in [broken-link-pins-journal](broken-link-pins-journal.md). They were the oldest, so
`FilePool.findTruncationIndexes` counted them as about to be freed, and asked no other log to truncate. Any unavailable container had that effect.

**Fix.** The relay of that record frees those files. In addition, a file that a silent owner pins does not count towards the space that is needed, so the
request extends to later files.

**Test.** `ReplicationTest.asksOtherLogsToTruncateWhenAnUnavailableOnePinsTheOldestFiles`, and those of the other record.

**Cost.** While an owner is silent and space is short, the other containers close windows and write checkpoints earlier.
