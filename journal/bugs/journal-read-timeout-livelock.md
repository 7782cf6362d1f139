# A failover never completed on disks with an IOPS limit

**Found by** a model tester of the journal.

**Symptom.** At 500 read IOPS, a container whose 3,000 entries lay between those of a busy stream was still unavailable 90 s after a failover. Status claimed
that no intact copy existed.

**Cause.** One read could take 2,048 system calls. The owner abandoned it after 2 s, discarded the late answer and repeated it, while the disk still ran the
abandoned ones. Copies for recovery and repair had the same 2 s, whatever their size.

**Fix.**

- `ReplicaClient` is the one policy for reads, copies and repair surveys. After 2 s a request stays pending while the replica answers probes on another
  connection. A write also fails when the probe reports a stalled disk. A request's own connection may be dead, so it fails at a limit, which starts at 16 s and
  doubles each time without a cap. The probes' timeout grows when their answers are late.
- `EntryFetcher` asks failed replicas again while another is still reading, so that a long limit delays nothing.
- A replica ends a read after 128 seeks, and drops the queued reads of a closed connection.

Doubling the timeout at every failure was rejected: it also grows during a partition, and then delays the first request after it by as long again.

A test that read 500 KB over a simulated link of 100 KB/s failed before and after the fix, and was not kept. That link sends whole frames in one unbounded queue,
also those of closed connections, so the probes' delay grew faster than their timeout. TCP connections share a link by packet and stop when they are reset, but
no real slow link was tried.

**Tests.** `SlowReplicaTest`; in `ReplicaProtocolTest`, `limitsTheScatteredEntriesOfOneRead` and `dropsTheQueuedReadsOfAClosedConnection`.

**Cost.** Two new messages. A request to a silent replica fails after 4 s instead of 2 s; reads ask the next replica within 70 ms, as before. Status names a read
that hangs on every replica after 16 s instead of 2 s.
