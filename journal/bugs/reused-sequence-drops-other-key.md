# A new event with a reused sequence is acknowledged and not stored

**Found by** a model tester of clients. **Open in part:** a counter that starts again is usually refused, and other reuse is not.

**Symptom.** Two files, each numbered from 0, were appended under one writer id. The second command succeeded with 100 duplicates, and stored nothing.

**Cause.** A segment takes any sequence up to an entry's last, for a key in its range, for a duplicate. Nothing compared contents.

**Fix.** With caller sequences, a segment keeps an `EventDigest` of the first event that it stores for an id: the sequence, and a checksum of key and value.
A batch with that sequence and other content is refused with `SEQUENCE_REUSED` (HTTP 409), before it can supersede a session. The digest passes to later
sessions, checkpoints and successors. A resend of the same events is never refused, and may change event times and headers.

The last event's checksum was rejected. It costs a checksum for each batch, misses a second input that is shorter than the first, and refuses a longer one
only after its earlier events were acknowledged. Refusing a resend that skips the digest's sequence was rejected too, since a resend may omit acknowledged events.

**What stays undetected.**

- Reuse that does not send the digest's sequence to a segment that has it: a counter that restarts at another number, or keys in other segments than the first time.
- Reuse whose event at that sequence is identical to the stored one.
- A digest is not logged with its event. After a crash before the next checkpoint, and for entries of an earlier format, the id's next event provides it.

**Why bounded state cannot detect all reuse.** A correct resend may start at any of n stored sequences, since the store cannot know which acknowledgements arrived.
Suppose that two different histories with the same sequences leave the same state, and differ at sequence s. The first one's event s is a correct resend after the first,
and a reuse after the second, yet gets the same answer. So the state must distinguish all histories, and even a fixed error rate needs a number of bits proportional to n.
The stored events cannot serve as that state: chunks have no writer ids or sequences, and retention may remove them within the 7 days. A complete fix needs a stored
checksum for each event, and reads of the object store on the append path.

**Tests.** `DeduplicationTest.refusesACounterThatStartsAgainAndAcceptsAResend`. `storesOrRefusesANewEventThatReusesALaterSequence` is the expected failure.

**Cost.** One checksum and about 128 bytes for each id with caller sequences in each segment. `WriterEntry` and the packed entries of a checkpoint carry the digest from format 3.
A program that regenerates a value for its resend, such as with a new timestamp, can be refused. So can two counters under one id, even if their keys never collided.
