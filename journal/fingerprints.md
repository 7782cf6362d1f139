# Verifying resends with fingerprints

## Problem

A segment took any event for a duplicate if a [writer entry](deduplication.md) covered its key and sequence. After `a:0 a:1 z:2`, the new event `d:1`
under the same id was acknowledged and [not stored](bugs/reused-sequence-drops-other-key.md). A restore lost all entries, so a correct resend was then stored twice.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| Checksums of the latest events only | Older sequences are either unchecked or refused, and the repeat of a whole file is documented. Rejected. |
| A running checksum, which a resend must reproduce | Verifies a repeat of the whole input, but no resume and no shorter repeat, and acknowledges nothing until the end. Rejected. |
| The writer reads the stream and compares | Chunks have no writer ids, retention removes events within the 7 days, and a writer need not have the read right. Rejected. |
| An index entry for each writer and window | One lookup finds any event, but a fleet with an id for each truck would rewrite every leaf of the tree at each flush. Rejected. |
| Checksums computed at the append, and kept in memory until tiered | Costs the append path a pass over each value, and checkpoints would grow during a bucket outage. Rejected. |
| The container acknowledges, and the writer verifies afterwards | Later events of the key are stored before the refusal, which leaves a gap. Rejected. |
| The container verifies | The event may be in an ancestor on another container, so appends would wait for other containers and the bucket. Rejected. |
| Sequences in the log, fingerprints in one object for each window, and a lookup by the writer | Chosen. |

## Design

- **Append.** The entry's trailer gets the writer id once, and the sequences as varints. Nothing is hashed. Other writers pay one test of a flag.
- **Tiering.** The worker computes 8 bytes for each event from its sequence, key and value. They are grouped by writer and segment, with the group's key range.
  Pages list the groups, and a writer id selects its page. The index has one entry for each stream and window, so manifests, reference counts and orphan
  collection cover the object without a new rule.
- **Resend.** A segment refuses a batch that an *earlier* session's entry covers, and names the sequences. The writer sends the fingerprints of its queue to that
  container, and then to all. A match anywhere is a proof, so only a refusal needs every container. Verified events leave the queue, and the writer sends the rest.
  A session's own retries need no lookup, since it cannot reuse a sequence.
- **Untiered events** are fingerprinted on demand from the journal, so the resend after a crash works during a bucket outage. Forcing a flush was simpler, and would not.
- **Restore.** The groups give a key range and a last sequence for each writer and segment, which is a writer entry. The operation that continues a restored stream
  collects those from its containers, and adds them to the handoff. Entries in manifests were rejected: they cover untiered events, whose resend must be stored.
  Groups of discarded segments are ignored, in lookups too. A group has its own key range, because that of an early, wide segment would copy every writer to every successor.
- **Expiry.** Every 10 minutes of an owner's monotonic clock, the index records the number of tiered windows. Fingerprints expire 1,008 samples later.

An entry of a session without fingerprints is never merged into one with them. Its events are [verified by a read](#sequences-from-before-format-4).

## Kafka producers

Their listener compares whole batches, so the first version gave them no fingerprints. That was wrong for a restore: a producer that had missed an answer retried its
batch, and it was stored twice.

- In a keyed stream, a producer now has fingerprints, and keeps its native writer id across a restore. Its restored progress tells how often its 31-bit sequence has
  wrapped; without that, new records would look like reused sequences.
- A partition's manifest already had each producer's latest batches with their checksums. A restore keeps the tiered ones, at most 16,384, only to recognize a retry.
  The producer otherwise counts as unknown, since its next batches may be lost.

At first, both needed state from [another container's manifest](bugs/restored-producer-lacks-manifest.md), which can be older.

## Costs and limits

- A lookup reads one page for each window that may have the writer, newest first. The index skips windows by a 64-bit mask of writers and by their sequences.
  With hundreds of writers the mask is full, so a refusal can read all 20,000 windows of a week. A long resend continues near its last match.
- An id that stays active keeps its entries beyond 7 days. An older resend used to be acknowledged unchecked, and is now refused.
- Two different events match with a probability of 2^-64 for each pair that a lookup compares. The CRCs do not resist a writer that deceives itself.
- A restore stops at a missing or corrupt fingerprint object or index page, until it is put back or [declared lost](bugs/audit-ignores-index-and-fingerprints.md). One that is damaged after that check was at first skipped with a warning; its stream now waits for it by the same rule.
- For 7 days after the upgrade, an event that repeats a stored key and value under a [sequence from before format 4](#sequences-from-before-format-4) counts as a duplicate.

Single runs on three nodes of a busy host, with windows of 2 s. The rows with HTTP are from before lookups [shared their reads](bugs/resend-floods-slow-bucket.md).

| Load | Time, s | GETs | Notes |
| --- | --- | --- | --- |
| `append` of 1,000,000 lines of 64 bytes | 8.3 | | The command's peak RSS is 879 MB |
| Its rerun | 6.2 | | 815 MB |
| A rerun of 4,000,000 tiered lines | 11.2 | 712 | 936 MB |
| 40,000 writer ids over HTTP, with one POST of new lines each | 32 | 362 | p99 89 ms; 5 MB of writer state in all |
| The same ids with tiered duplicates of one earlier POST | 35 | 40,819 | p99 95 ms; one GET for each id and window |
| The same ids with those of two | 31 | 80,525 | p99 66 ms |
| 2,000 ids with reused sequences | 1.8 | 4,684 | All refused |

## Sequences from before format 4

The first claim was that no system can tell their reuse from a correct resend, which must stay a duplicate. A model reviewer found that **only partly true**.

Formats 1 to 3 stored a key range and a last sequence for each entry. A chunk has the events, but no writer id or sequence. An untiered block has its session and
last sequence. Format 3 also has the digest of one event. Sequences may have gaps, so counting events does not recover them.

So the segment refuses an event that such an entry covers, and the writer looks for its key and value in the stream. An unknown answer is an error.

| Case | Answer |
| --- | --- |
| A retained event has its key and value | Duplicate |
| None has, also if it has expired or been truncated | `SEQUENCE_REUSED` |
| The token lacks the read right | `PERMISSION_DENIED`. An answer from the node would tell the token whether any writer has stored a guessed value. |
| The read outlasts the delivery timeout | `TIMEOUT` |
| It is a Kafka producer's, whose batches formats 2 and 3 have reserved with checksums | Duplicate without a read, since the listener has compared the batch |

**The first row is unavoidable**, once the event is tiered. Let an id store events A and B of one key under the sequences 1 and 2 in one history, and under 2 and 3 in another.
In both, it then stores C under 4. The chunks, the entries and, if the id began earlier, the digest are identical. A under 1 is a correct resend after the first history, and
a new event after the second, yet gets the same answer. Storing it would duplicate the resend, and refusing it would fail every resend across the upgrade. Exchanging the
writers of two events shows the same for another id's event. An untiered block does name its session, which is not used: that would help only in the seconds until it is tiered.

- All queues of a writer share one pass, which selects their one key or common prefix. It reads from the earliest match of their previous batches to the tail, and then
  intervals before that, each four times as long. It stops when all events are found. So the repeat of a file reads back to its start once, and then advances.
- Only refused events are looked up. A later event with an equal key and value is new, and is stored.
- A bound of 7 days on the read was dropped: entries expire by a monotonic clock that excludes downtime, and the delivery timeout already bounds it.
- Refusing every such event needs no read, but fails each application that has an event in flight at the upgrade.
- The search decodes on the writer's loop, with a buffer of 4 MB for each writer, which a node's HTTP read admission does not count. Its speed was not measured.

## A superseded writer continues elsewhere

A newer session supersedes an older one only in the segments where it stores an event. Fencing all segments would put every container on the path of opening a
writer, and let an [abandoned request](bugs/abandoned-post-supersedes.md) end a live one. No answer is wrong without it:

1. Whatever the older writer gets acknowledged is stored, since acknowledgement does not depend on being the latest.
2. With caller sequences, both writers send the same input. The newer one finds the older one's events by their fingerprints, and an event of its own that differs is stored or refused.
   Before fingerprints, such a difference was a silent loss.
3. Once the newer writer has stored an event of a key, that key's segment and all its successors have its entry, and refuse the older writer for 7 days.
   So for each key, all events of the older writer precede those of the newer, unless the older one outlives those 7 days.

A writer id is thus no lock on a stream, and the manual says so. `ResendVerificationTest.overlappingWritersOfOneIdStoreEachEventOnceAndInOrder` tests this.

A model reviewer has checked this proof. It corrected step 2, which said that a differing event is always refused, and added the exception to step 3.
