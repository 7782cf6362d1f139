# A Kafka header name that is not UTF-8 was acknowledged and altered

**Found by** a model tester of the clients.

**Symptom.** The name came back with U+FFFD in place of a byte.

**Cause.** Kafka's decoder is lenient, and an event's header name is text.

**Fix.** Such a batch is refused with `INVALID_RECORD`. The decoder hides the bytes, so the check is that a name has U+FFFD and that the record's length would change. It misses only a name whose
invalid sequences all have exactly three bytes. A batch that a journal already holds converts as before.

**Test.** `HeaderNameTest`.

**Cost.** A producer of such names, which Kafka's format forbids, gets an error. One search in each header name.
