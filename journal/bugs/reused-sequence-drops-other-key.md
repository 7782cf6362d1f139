# A new event with a reused sequence was acknowledged and not stored

**Found by** a model tester of clients.

**Symptom.** After `a:0 a:1 z:2`, appending `d:1` under the same writer id succeeded with one duplicate, and stored nothing.

**Cause.** A segment took any sequence up to an entry's last, for a key in its range, for a duplicate. A first fix, `EventDigest`, compared only the
first event that the segment had stored for the id.

**Why bounded state cannot detect all reuse.** A correct resend may start at any of n stored sequences, since the store cannot know which acknowledgements arrived.
Suppose that two different histories with the same sequences leave the same state, and differ at sequence s. The first one's event s is a correct resend after the first,
and a reuse after the second, yet gets the same answer. So even a fixed error rate needs a number of bits proportional to n.

**Fix.** Each event with a caller's sequence leaves a [fingerprint](../fingerprints.md) for 7 days. A later session's event is a duplicate only if its fingerprint
is found, and otherwise fails with `SEQUENCE_REUSED`. Events from before format 4 have none, and are [found by key and value](upgraded-sequence-drops-new-event.md).

**Tests.** `ResendVerificationTest`, `DeduplicationTest.storesOrRefusesANewEventThatReusesALaterSequence`, and the simulator's writers, which now and then reuse a sequence.

**Cost.** About 8 bytes in the bucket for each such event. A resend of tiered events waits during a bucket outage. A program that regenerates a value for
its resend, such as with a new timestamp, is refused.
