# A flapping path to the owner kept a large event from being stored

**Found by** a model tester of the fix of [slow-forwarder-keeps-writer](slow-forwarder-keeps-writer.md), which caused it. No release has the bug.

**Symptom.** A writer appended events that took 7 s each. Its path to the owner was cut for 6 s and up for 3 s, repeatedly. None was acknowledged in 75 s, against 8 before that fix.

**Cause.** Each return to the direct route discarded the forwarded transfer, and each cut the direct one.

**Fix.** `OwnerConnection` discards a transfer for a return at most once a minute. The next transfer either ends in that time, or is older than the 10 s after which none is discarded.

**Test.** `SlowForwarderTest.writerDeliversALargeEventWhileOneOfItsPathsFlaps`.

**Cost.** After a second cut within a minute, a saturated forwarder that delays no poll is kept for the rest of that minute.
