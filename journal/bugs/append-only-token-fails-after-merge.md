# A writer with an append-only token failed after a split and a merge

**Found by** a model tester of appends.

**Symptom.** Segment B split, and one half merged with its neighbour. A writer that then appended to the other half failed with `PERMISSION_DENIED`.

**Cause.** The merged segment supersedes B without naming the rest of its range. `StreamWriter` asked only B's container, with
`GetSegmentTails`, which needs the read right, and ended the session on a refusal.

**Fix.** The writer asks the container and the controller independently, and ignores the container's errors. A voter answers `GetLayout` without a
quorum. A fallback after the container's error was rejected, since it would wait for the request timeout while the bucket is down.

**Test.** `ExactlyOnceTest.findsTheSuccessorsOfAPartlySupersededSegmentWithoutItsContainer`.

**Cost.** One layout request in this rare state.
