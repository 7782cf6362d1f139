# One fencing rule for the buckets

## The problem

Two operator mistakes lost acknowledged events: [a copy of the data directories](bugs/copy-deletes-history-of-stopped-original.md) that ran on the original's
bucket, and [an old copy of the bucket](bugs/idle-container-uses-old-bucket-copy.md) behind the same endpoint. Five mechanisms each covered a part
([bucket-safety](bucket-safety.md)): the last chunk or manifest in the first bucket, the last chunk or a placeholder in an extra one, a listing of the
manifests every 30 s, deletion holds, and the withdrawal of opening manifests. The gaps had two causes:

- A window left the journal without anything in the bucket by which another copy of the log could learn of it.
- Each container judged the bucket alone, although only another container might have the evidence.

The listing also passed every delete marker of a versioned bucket, 2,880 more each day, and its failure was not reported.

## The design

Each container has a chain of records in each bucket, created with `If-None-Match` under consecutive numbers. A record names a committed log position, as
the key of a manifest does. The last confirmed record is the head, and the log names it.

1. An upload counts only after a later record. The bucket must then have the previous head, the new record and the upload, in that order.
2. A manifest counts only if the bucket afterwards has the head and no foreign record after it. Deletions follow a manifest.
3. A new owner requires its log to contain every record and manifest after the logged ones, appends a record, and checks again.
4. After a start of all stores, every container checks before any appends, and every container appends before any continues.
5. Heartbeats spread each bucket's newest record or manifest, and all whose uploads overlapped it: the witnesses. A check requires each, or two successors.

An owner writes and then reads, and so does a new one, so at least one finds the other. Rule 4 keeps an outdated copy from writing anything, and two
current copies from each continuing in some containers. Its flag is in the memory of the stores, since a copy inherits every file.

A running owner reads only the number after its head. That suffices because two histories can only part at an owner's first record, which stays until its
incarnation is collected. Without that, the other history could delete the record, and the number would look free.

## Requests

Counted from the code, for one bucket and no overlapping uploads. `FenceRequestTest` asserts the writes and listings.

| | Before | Now |
| --- | --- | --- |
| A window of n chunks | n PUT, 3n GET | n + 1 PUT, up to n + 8 GET |
| An idle container, each `catalog.interval` | 1 PUT, 1 DELETE, 2 LIST, about 12 GET | 1 PUT, 1 DELETE, up to 17 GET |
| A new owner | 1 PUT, 2 LIST from the start of the prefix | 2 PUT, 5 LIST from the logged keys |

Old records share the manifest's DELETE. The whole prefixes are listed only after a pass of orphan collection, about four times a day, and no upload waits for that.
A failed confirmation request is repeated by itself, so a throttled GET no longer repeats a chunk's PUT. The idle manifest stays, since a restore takes its time from it.

## Options

| Option | Result |
| --- | --- |
| One object, replaced with `If-Match` | One request for each step, and no deletions. Rejected: it is a new requirement on the service, and one that ignores the header fences nothing. |
| A listing after every record | Rejected: it costs as much as a write, and makes all tiering depend on the slowest kind of request. |
| A record before every manifest | The simplest rule. Rejected: it doubles the writes of an idle container, and a manifest's key names the position already. |
| One chain for the cluster, in the controller | Exact. Rejected: tiering would need the quorum, and a snapshot from within a term would win the next one. |
| A round of all containers before each release | Exact. Rejected: one unavailable container would stop all tiering at any time, not only after a start of all stores. |
| A veto object | Built earlier and reverted: the upload came before the veto in 10 of 10 seeds. A witness is known before the switch. |
| Keeping the deletion holds | They let an original that restarted after its copy suspend that copy's deletions, and equally any old snapshot those of the real cluster. Removed: the copy deletes no unexpired event. |

## Wrong guesses

- A running original appends a record to stop its copy, since neither knows which the operator wants. That record first named the present position. An idle
  original has logged nothing since the copy was made, so the copy contained the position, and skipped the record. It now adds an entry first.
- One successor seemed to prove that a missing witness had been deleted regularly. But a container that meets an old copy leaves exactly one record there
  before it notices. So two are required, and two are kept.
- The witness was first the object that had been confirmed last. The simulator's fault `OLD_BUCKET_COPY` lost an index pack in 1 of over 1,300 seeds: a record from before
  the copy was confirmed late, and displaced the later witness on every node. A witness now has the interval of its upload, and only one that started later displaces it.
  For the same reason, an attempt no longer takes the equal record of an earlier attempt for its own.
- A newer manifest first displaced a record as the witness. But only one manifest is kept, so one successor must excuse a missing one, and in 1 of 700 seeds that was a manifest
  on its way to a failed confirmation in the copy. Making them separate kinds, with at most four of each, [left gaps](bugs/recent-bucket-copy-passes.md). Two manifests are now kept.
- Any live session seemed to prove that a store had run without interruption. But a session [outlasts its process](bugs/ended-store-opens-fence.md).
- The same fault showed that a flush failed for good with `OBJECT_NOT_FOUND` on an old copy. That error is now retryable.
- The wait for other containers first had the problem code of a failing check. A node reports one message for each code, so the waiting containers hid the cause.

## Does the simulator find a missing rule?

With `OLD_BUCKET_COPY` as 30% of the faults, 120 seeds each: 7 failed without the witness, 11 without the barrier, and 11 without the record after an upload.

## Cost

- After a start of all stores, tiering starts about 0.5 s later in the simulator, and one container that cannot recover or check its bucket delays it for all.
  Appends and reads [wait too](bugs/late-container-hides-rollback.md), and status names the container (`containers_awaited`).
- A lost head stops its container's tiering to that bucket, and as a witness that of the others, until an operator replaces it. A lost chunk no longer does.
- A check reads one byte of each witness. After a start or a flush of n containers, up to n uploads overlap, so the next checks cost up to n² GET in all. See below.
- A window's confirmation takes up to seven round trips instead of three. Its throughput was not measured.

## Object writes against the release without the chain

Telemetry takes 1.4 times the writes of `a72a80b2`, and the failover scenario 1.7 times. These are the objects that appeared in the bucket in `bench replay --rate 200000`, in 42 s of load with six containers; one run each, polled four times a second.

| Kind | `a72a80b2` | `57f6ba49` |
| --- | --- | --- |
| Chunks of windows | 42 | 43 |
| Merged chunks, each of about ten writes | 5 | 5 |
| Index packs | 5 | 5 |
| Manifests | 24 | 24 |
| Table files | 8 | 12 |
| Lineage marks and the owner record | 6 | 2 |
| **Fence records** | **0** | **54** |
| Writes | About 135 | About 190 |

The records are the whole difference: one for each window, index update and new owner. Random values are not merged, so there a window's record nearly doubles its writes.
A record [must follow its upload](#why-the-record-follows-the-upload), and uploads that end together already share one. Fewer records would need larger windows, or a window that waits for the next; both delay tiering and hold more journal and memory. Nothing was changed.

## Reads of witnesses after a start

Each container read the first record of every other before its first manifest. The containers now spread those manifests over 10 ms for each witness beyond 16, so the
first ones displace the records, and the later ones read only the manifests that overlap. No check is weaker. GET requests in the 12 s after a start of all stores, in the simulator with 15 to 60 ms a request, one seed:

| Containers | Before | Now |
| --- | --- | --- |
| 48 | 2,784 | 1,828 |
| 128 | 18,313 | 8,714 |

With 128 containers, the last one starts to tier up to 1.1 s later. Under load the cost remains the rate of windows times the records that overlap, which is quadratic in the loaded containers; it was not measured.
Requiring only the latest witness would make it linear, but a copy that was made during an overlap would then pass ([that bug](bugs/recent-bucket-copy-passes.md)).

## Why the record follows the upload

Writing both at once would save a PUT of latency. But a copy of the bucket that is made between the record's creation and the end of the upload has the head, and lacks the chunk.
Every later check passes on it, since those require records and not chunks, and the events have left the journal. Requiring the chunks too is the mechanism that the chain replaced.
The order protects only against a copy of one moment. One that is made key by key can list `data/` before an upload and `fence/` after its record, and passes if no later record follows. This is from reading.

So the latency stays, but it need not limit throughput: a window holds its part of the memory budget until it is confirmed, only so that a lost write can be repeated from memory.
Once it is encoded, only its chunks are charged, which for telemetry are a third of its entries.
Releasing those after the PUT, and encoding the window again from the journal in that rare case, is not built. A late first write could then replace an object that differs from it, unless both encodings are proved equal. Nor would it help
the [test with a full journal](bugs/throttled-segments-merge.md): its 128 MiB of journal hold fewer windows than its memory does, and the journal cannot be released before the confirmation. This is from reading.
