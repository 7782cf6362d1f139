# An event whose append threw `THROTTLED` was acknowledged at its resend, and never stored

**Found by** a model tester of the clients. A writer with caller sequences continued after `THROTTLED`, as the manual allowed, and then resent from
its first unacknowledged event. 91 of 200 acknowledged events did not exist.

**Cause.** `AppendBuffer` accepted later sequences, so the stored high-water mark covered the refused ones.

**Fix.** It remembers a sequence that found no space or was interrupted. A greater one ends the writer's intake with `THROTTLED`, which names the
sequence to resend. Refusing greater ones only until that sequence arrives was the first idea, but each of those refusals is another gap, and the set has no bound.

**Test.** `TierstreamClientTest.acceptsNoSequenceBeyondOneThatFoundNoSpace`.

**Cost.** A program that drops such events on purpose must open a new writer.
