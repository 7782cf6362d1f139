# `stream scale --split-at` succeeded, but the boundary did not exist

**Found by** a model tester of appends, in 3 of 48 requests beside frequent automatic merges.

**Cause.** The key was already a boundary, so the plan had no replacement. A merge across it committed first, and `markUserBoundary` skipped the key.

**Fix.** The command fails with a retryable conflict unless each boundary exists after it, and the request is planned again. The check is gated by a
new component of `UserRequest`, because a replay must accept the commands that earlier releases have applied.

**Test.** `MetadataStateTest.requestForABoundaryThatAMergeHasRemovedIsPlannedAgainUnlessItIsReplayed`.

**Cost.** One byte in the command, in format version 3.
