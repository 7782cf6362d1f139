# Tiering the journals of a stopped cluster

## The problem

A controller that had lost its log used to rebuild its state from the running containers. Nine known issues came from that salvage, three of
them losses, since it led with state that it could not prove. Without it, the untiered events of such a cluster, up to a full journal, had no way
into the bucket.

## Options

| Option | Why it was or was not chosen |
| --- | --- |
| Export the events and append them again | Loses positions, append times, cuts and group positions. It remains for logs that the bucket cannot take. |
| Let a new cluster adopt the old journals | Changes the only copies, and needs a second kind of recovery in every node. |
| Run whole containers on a read-only log | The catalog starts compaction, deletion and fence records, each of which would need an exception. A fence record would also make the old directories look diverged, so a rerun would fail. |
| **Run `LogRecovery`, `LogWriter` and `Tierer` on a log that stores nothing** | Chosen. Chunks, fingerprints and index pages come from the production classes, and `restore` already repairs half-finished splits and deletions. |

## Rules

- **Merging.** Without the controller's extents, an epoch ends where the next begins. The lowest stored entry of an epoch need not be its first, and
  a replica that joined it late can hold uncommitted entries of the previous owner at exactly the missing indexes. Commit indexes cannot tell: in an idle log
  every entry carries its own index. An owner's first entry starts its incarnation and names the epoch before, so `MergedLog` requires that record. Without it, the earlier epoch ends at
  its own commit index. Before format 4, no record names the epoch before, so the end is inferred, and dropped if the replay, a checkpoint or the manifest contradicts it.
- **The starting state** is the later of the replayed log and the newest manifest. The first design used a log only if it contained the manifest. But
  a single survivor can lag behind the last manifest by a few entries, and still hold 30 s of events that the manifest lists as untiered.
  An older state cannot replace the manifest, since it lacks confirmed truncations and may name deleted objects.
- **Gaps.** All entries are verified before the first upload, so they are read twice. Stopping at a window's start would discard up to 64 MiB
  before the gap, so `WindowSplitter` cuts the window. The manifest keeps the remainder as an ordinary untiered window, from which a run with more
  directories continues. A run never replaces a manifest with one that has fewer events.
- **Manifests** name the log's position, so a rerun, and the old cluster, find them contained. Their sequence is that of the newest plus one, so any
  owner that still runs replaces them. The plan had one manifest for each container. An interrupted run would then leave chunks whose incarnation no
  manifest knows, which would outlive their retention, so a first manifest names the incarnation, and a rerun inherits those of earlier runs.
- **The fence chain** is read, not extended. A later record of the log's last incarnation shows that the journals lag, and gives a gap. A record of an
  unknown incarnation may be of a running cluster, which the new manifest would stop, so the log is not used.
- **Two histories** in any container leave all containers unused, and each owner's entries are printed ([record](bugs/tier-journals-refuses-rolled-back-cluster.md)).
- **The reported time** is the last proven reading of the owner's clock. Nothing in a directory lists the journal nodes, so the command cannot
  prove that it has the end of a log. A block's time proves a reading only if its entry has committed, and it exceeds its segment's previous one, which a faster clock may have set.

`read --untiered` stays: it selects one stream in a running cluster whose bucket is unreachable.

## Limits

A directory that is left out can hold later entries, which the reported time allows for. In two cases the command takes uncommitted entries, since the same bytes can be acknowledged ones.
[Other cases](bugs/tier-journals-trusts-uncommitted-entries.md) were avoidable.

**The journals lack every trace of a failover.** Node A has entries beyond its commit index. In one history, a lost node stored them too, and they were acknowledged. In another, A was cut off, and
a new owner on lost nodes assigned their positions to other events. A's directory and the bucket are equal in both, so a command that keeps every acknowledged event with one node missing must take them.
Their writers had no answer, so either outcome is valid for them. A cut or group position beyond them is equal in both histories too, and a command that keeps it in the first must keep it in the second.
A model reviewer has checked this, and added that condition: moving every group back to the proven entries would avoid the skip, and repeat processed events after nearly every run, since an idle log's last entry is unproven.

**A log from before format 4 lacks one owner's epoch, or in format 1 its first entries.** Epoch 1 has unproven entries up to the first stored one of epoch 3. In one history, the owner of epoch 2 failed before it
reached a replica, and those entries were acknowledged. In another, it replaced them on lost nodes. Only an entry or object that depends on the replaced entries can differ, and then the inferred end is dropped.
Otherwise the same argument applies, and no later program can add a field to these logs. Requiring consecutive epochs was rejected: it would put a gap in the first history although no directory is missing,
and a restore drops the later segments of a gap's keys.
A model reviewer has checked this by reading. It holds for the entries that are taken, if the journals, the checkpoints and the manifest are the only evidence.

The reported time could follow the lost events. It now stops at the unproven entries before an inferred end, unless the next epoch is consecutive and has its first entry, so it is true in both histories.
`MergedLogTest` covers that index; no test runs the command on such journals, since the simulator writes only the present format.

One part is not proved unavoidable. A surviving voter's log can have the extents of epoch 2, and the bucket can have a chunk of that owner which no manifest names. The command compares neither with an inferred end.

## Measurements

Three nodes of each release were killed under load, after one failover and automatic splits, and two controller logs were deleted. The command, on 11 shared cores, left every
file's checksum unchanged, and a second run tiered nothing. The restore had a gap-free prefix of each key, with every acknowledged event.

| Format | Acknowledged events | Tiered by the command | Time |
| --- | --- | --- | --- |
| 1 | 624,656 | 164,963 | 5.5 s |
| 2 | 613,022 | 162,420 | 4.3 s |
| 3 | 526,718 | 132,573 | 6.2 s |

After an outage of the object store, two journals held 1,000,000 random events of 2 KB. A first run was killed after 5 s. The second tiered all in 15 s, with
730 MB resident under `memory.budget=1GiB`.

On MinIO with an extra bucket, two of three directories on a read-only mount and four killed runs, the restore had all 114,890 acknowledged events. Resends with a writer id, Kafka consumers
and groups, and the Iceberg tables were right. In a secured cluster, a run that followed two killed ones and met an outage of 15 s tiered 1,200,000 events of 4 KB in about 55 s, with 1.5 GB resident under `memory.budget=3GiB`.

## What a restore still does

A model reviewer has checked the first three proofs. It corrected how long the lag lasts, and added the exception for groups. A second one has checked those corrections. None was compared with a run of Kafka.

**It discards chunks that no manifest names**, up to `catalog.interval` of them. No answer is wrong. The only promise that a restore finds an event is a flush,
which waits for a manifest. The time that `restore` prints is the manifest's, which is at most the least append time of its untiered windows, so it precedes these
events. They are lost only together with a majority of their journal's copies, which the durability guarantee excludes, and `tier-journals` recovers them
from any journal that has their commit. A manifest after each window would shorten the loss from about 60 s to about 30 s, at one more checkpoint for each window; it
would still not be zero. `JournalTieringTest.recoversTheChunksThatNoManifestNames` checks both outcomes.

**A group passes lost events without an error.** It receives every event of the restored stream, which is its guarantee, exactly as a reader from the start does. The bucket cannot show
whether an event followed its manifest, so an error would have to stop every group after every restore, and would tell its members only what
`restore` has printed. A position beyond the restored end is moved back to it, so no new event is skipped. The exception is a replaced owner's uncommitted entries, described above: no writer was told that they have those positions.

**Kafka's tools count the skipped offsets as lag.** They subtract the committed offset from the end offset, and both are true. The restored cluster cannot know how many
offsets the lost one assigned, and consumers may keep them anywhere, so it must either skip more than can have been assigned or let an old position
skip new records. The lag is too large until the consumer commits a record after the gap, so in an idle partition it stays so. `group describe` and the metrics count events.

**Clusters that were restored from copies accepted each other's Kafka offsets.** That was wrong: both skipped 2^40, so a consumer that moved skipped as many records
as it had read. Each generation now has 2^47 offsets, and a partition starts at one of 32,768 multiples of 2^30 among them, chosen by the hash of the cluster id in its segment id.
An offset of the same generation outside the cluster's own is out of range. Accepting those below the start, as for a lost ancestor, was rejected: the copies can differ in the
records before it. Offsets stay below 2^53, which JSON readers need, for 32 restores ([ten in a key range topic](bugs/second-restore-rounds-offsets.md)). Topics that are created after the restore start at 0 in both, as on two Kafka clusters.
