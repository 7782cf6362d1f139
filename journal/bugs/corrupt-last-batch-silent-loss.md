# A corrupt last batch was taken for a torn write

**Found by** a model tester of history.

**Symptom.** Two replicas acknowledged an event, and all nodes were killed. One returned with an empty disk, and the other with one changed byte. The
cluster became healthy without the event.

**Cause.** `FileScan` removed an invalid last batch as a torn write unless the manifest covered it, which took up to 500 ms. The replica then answered
"absent" instead of "unknown". The same held for a damaged header or directory, and for the last batch of the preceding file.

**Options.**

| Option | Result |
| --- | --- |
| Answer "unknown" for every invalid last batch | Rejected. A power cut can tear one batch on two replicas, and recovery would wait forever. |
| Recognize a torn write by sectors with old content | Rejected. A recycled file holds arbitrary old bytes, so each sector needs a stamp, which the read path must remove. A zeroed or overwritten sector would still look torn. |
| Locate a changed byte through the CRC | Rejected. It covers one byte, and about one torn fragment of 2 MiB in eight would match. |
| Sync a record of the batch's end before the acknowledgement | Chosen. It does not depend on what the damage looks like. |

The batch alone cannot decide: corruption can produce exactly the bytes that a torn write leaves. Only a write that is ordered after it can.

**Fix.** `BatchWriter` writes a block to `sync-marks` after each batch is synced, and acknowledges after that. Start-up treats a marked batch as synced,
so its damage gives "unknown". An unmarked batch was never acknowledged, and is dropped as before. The marks have their own file, so that damage to the
end of a data file does not reach them. A directory of an earlier release has no marks, and opens as before.

**Tests.** `ReplicaRestartTest.damageToAnyAcknowledgedByteIsReportedAfterAnImmediatePowerLoss` and
`RecoveryTest.waitsWhenOneCopyOfTheLastEntryIsWipedAndTheOtherIsCorrupt` fail without the fix.
`RecoveryTest.recoversUnattendedWhenAPowerLossTearsAWriteOnEveryReplica` guards against the first option.

**Cost.** A commit waits for two synced writes instead of one. In three alternating runs of `bench ingest --rate 100000 --warmup 10s --duration 12s`
on an idle machine with 32 cores, append p50 rose from 5.9-6.1 ms to 7.0-7.1 ms, and p99 from 9.4-10.4 ms to 11.1-11.3 ms. Server CPU did not change. The
highest rate was not measured. A partial batch waits for the preceding mark, so a busy disk gets larger batches instead of more writes. The file takes 4 KiB for each data file.
If the mark is destroyed as well as the batch, within 500 ms of the acknowledgement, the replica is like one on an old copy of its disk.
