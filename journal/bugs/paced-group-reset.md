# A paced member kept its time origin after a reset

**Found by** a model tester of readers. It was silent for the skipped time, or printed history at once.

**Cause.** The origin was set once.

**Fix.** It restarts when a reset, an expiry or a move leaves the member without a segment. The end of a sealed segment keeps it, so that the pause
before a successor is replayed.

**Tests.** `MemberDeliveryTest.pacesFromTheNewPositionAfterEachReset`.

**Cost.** None.
